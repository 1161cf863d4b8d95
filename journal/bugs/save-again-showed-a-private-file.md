# `--save-again` showed a private file to everybody

Date: 2027-01-05. Status: fixed.

**How it showed.** Dave's save in a private directory was cut off. On the chosen history the directory was empty, and Alice removed its rule. Dave then saved again, with no error, and Carol read the file.
A [reviewer of the fixes for commands and keys](../reviews/reviewing-doubts-about-commands.md) found this bug.

**The cause.** It looked for the rule in the policy that the device last knew. Its next read brought the new policy, and the update was made under that.

**The fix** (`asPrivateAs` in `client/repeat.go`). The check is also made when the update is encrypted, under the very policy that it is encrypted for. So it is for the directories that are made on the way.
A refusal by the known policy is confirmed with a fresh one, since the rule may just have been set again.

**The test.** `TestSavingAgainShowsNothingPrivateOnceItsRuleIsRemoved`

**The cost.** One more read for each change that is left for this reason.
