# An interrupted revocation left no sign

2027-01-10

**How it showed.** The manual had it as a limit. A revocation that is too large for one amendment first takes the rights, and then replaces the keys. If it was interrupted and not repeated, files were saved under the old keys, and nothing said so.

**The cause.** Only the interrupted command knew that it was unfinished.

**The fix.** The amendments show it: one has taken a device's rights and announced no key, and some zone has got none since. Every device's `status` now says so, and also while a directory is half private. `rekey` on any administrator's device ends both.

**What we did not do.** Writers could refuse to save meanwhile, but then every large revocation would fail their saves for minutes.
An administrator's next command could finish it unasked, but after an interrupted `root claim` that device lacks the secrets that the new keys must lead to.

**The test.** `TestEveryDeviceKnowsOfAnUnfinishedChangeOfKeys` in `client`.

**The cost.** `status` reads the amendments that the home has kept.
