# A scenario took ports that were in use

**How it showed.** `wiped-founder-never-rejoins` failed once in its set-up, beside other tests: the new cluster never answered.
That test found this bug; who ran it was not recorded.

**The cause.** The script chose its ports at random and did not check them. Of 40 copies at once, three failed, each with "address already in use" in a node's log.

**The fix.** The script runs in a network namespace of its own. Its steps and its limits are unchanged.
