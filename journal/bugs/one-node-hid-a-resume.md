# One node hid a resume

Date: 2027-01-05. Status: current.

**How it showed.** After an administrator had resumed, `recover` exited with 4 and said that nobody had. One of three nodes had sent too few amendments.
A reviewer of the defences against hostile servers suspected this bug, and a [reviewer of the fixes for forks](../reviews/reviewing-forks.md) reproduced it.

**The cause.** `Resumption` took the first node's list for the last word.

**The fix.** It asks up to three nodes before it refuses.

**The test.** `TestOneNodeThatHidesAResumeFailsNoRecovery`.

**The cost.** A refusal takes two more calls.
