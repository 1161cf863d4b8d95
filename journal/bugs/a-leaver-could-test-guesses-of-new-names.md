# A leaver could test guesses of new names

2027-01-10

**How it showed.** It was a known issue: after `revoke` or a demotion, a zone kept the key of its tags until somebody repeated `rule set` there.

**The cause.** Listing a zone's names takes time, and a revocation must be quick, so it made no list.

**The fix.** The rights and keys go first, as before. The command then gives [new tags](../hiding-new-names.md) to every zone that needs them.
A thief could make any number of zones, so with over 100 it only warns, and `rekey` does the rest.

**What remains.** The root's zone can get no new tags, and a directory that becomes private keeps the tags of its old names. Both need a change of apply: the first a list that a stolen key cannot abuse,
the second a move of every entry, which [was tried](../hiding-new-names.md). A zone that is too busy or too large still keeps its tags, with a warning.

**The tests.** `TestALeaverCannotTestGuessesOfNewNames` and `TestKeysReachOnlyWhomTheRulesAllow` in `client`.

**The cost.** If the leaver read any zone but the root's, `revoke` lists the names of each such zone, and waits two seconds more. A busy zone adds up to ten seconds.
On a shared and overloaded machine, with one private directory of 1,000 files, it took 6.1 s against 2.6 s, in one run each.
