# Large rules blocked the new keys of a revocation

Date: 2027-01-06. Status: current. Fixed. A tester of the fixes for forks found this bug, which [an earlier fix](large-rules-blocked-a-revocation.md) had caused.

**How it showed.** With honest servers, a thief with an administrator's key listed 100,000 groups in the rules of 64 protected directories, anchored those, and revoked and demoted himself with no new keys.
A colleague then saved in each. Every `revoke` ended with "some old keys may be in use" and "too much work", and other amendments failed too.

**The cause.** The saves made the anchors stale, so every amendment had to clear them, and to repeat all those rules. Rules were cut only if the part that takes the rights was too large.
With no rights left to take, that part changed nothing and was never sent. The parts that replace the keys cut nothing.

**The fix** (`dismissInParts` in `client/dismissal.go`). If a part that replaces keys is too large, one amendment cuts the rules, and the keys are replaced from the start.

**The test.** `TestAThiefWhoHasNoRightsLeftCannotBlockNewKeysWithLargeRules` failed before.

**The cost.** The same cut as in the earlier fix, with its warning. No format changes.
A revocation that fits without a cut still makes none, so saves could then make other amendments fail with "too much work".

**The cause, removed** (2027-01-08). Version 4 of apply lets a protected directory list 1,024 writers and 1,024 readers, so all 128 rules take under 2 MB. `TestSavesUnderARevokedThiefsLargeRulesBlockNoAmendment` now passes.
A longer list from before may keep its length, or its rule could never be anchored again. So the cutting stays for those, and its tests run without a charter.
