# Large rules blocked a thief's revocation

Date: 2027-01-06. Status: current. Fixed, with [a later correction](large-rules-blocked-new-keys.md). A tester of the fixes for forks found both ways to do it.

**How it showed.** With honest servers, a thief with an administrator's key gave protected directories rules with millions of entries. `revoke` then failed with "too much work for one operation" in two cases:

- He kept saving in those directories.
- He made two rules so large that they fitted only in an amendment that he had padded, since a longer request may take more memory. Every other amendment then failed too.

**The cause.** An amendment repeats each rule whose anchor it changes. [The first fix](a-thief-filled-the-policy.md#anchors-that-were-too-large) anchored large rules one at a time, before the dismissal.
But one save makes an anchor stale, and it could do nothing for a rule that did not fit by itself.

**The fix** (`shrinkRules` in `client/dismissal.go`). The first fix is undone. The amendment that takes the rights away also makes the rules of protected directories small, so nothing can come in between.
A list of over 512 entries loses those that repeat or name nobody, which changes nobody's rights. Only if that amendment is still too large, or one that replaces the keys is, are the longest lists cut, until all have 262,144 entries together.
They keep their oldest users and groups, at least 512 of each.

**The tests.** `TestAThiefCannotBlockHisRevocationBySavingUnderLargeRules` and `TestAThiefCannotBlockHisRevocationWithRulesThatOnlyPaddingMadeFit` failed before.
`TestAThiefCannotBlockHisRevocationWithRulesThatListManyGroups` has rules that must be cut.

**The cost.** A cut takes rights from people whom the command did not name, and the device logs a warning. That takes millions of distinct entries, and a thief could as well have taken those rights himself.
Other commands shrink no rule. If one fails with "too much work" after a theft, revoke the thief, or do that again. No format changes.
An edit that holds only an anchor would need no cut, but it would need a new version of apply.
