# A link for one protected directory spoke for another

Date: 2027-01-05. Status: current.

**How it showed.** The servers voided the rule that protected `/staging`, and applied it on a branch where Bob then saved a file. On the main branch, the rule for `/keys`
got the same number. With two outsiders to vouch, the servers showed Carol that file in `/keys`, under Bob's signature. Nobody had written there, and she had no alarm.
A restore that cuts off a rule frees its number in the same way. It takes a writer of both directories, and a reader who has not yet seen a link of the second.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

**The cause.** A link named its directory only by the rule's number, which means nothing across branches.

**The fix.** From version 3 of apply on, a link's signature covers the directory's path too. The amendment that brings that version to an older file system anchors every tip, as
one that removes a writer does. A link that was signed just before it is stale, and its writer makes it again.

**The tests.** `TestALinkForOneDirectoryDoesNotSpeakForAnother` and `TestLinksSignTheirPathOnceApplySaysSo`. `TestFrozenDataStaysReadable` upgrades file systems that have links.
`TestAnUpgradeInTheMiddleOfAChainRaisesNoAlarm` and `TestARestoreFromBeforeAnUpgradeCanBeRecoveredFrom` have honest servers.
The team of the test vectors stays at version 2, and the simulators run version 3.

**The cost.** A new version of apply, which older programs refuse. An older file system is open to the attack until its next amendment, and its states from before then stay so.
