# `rekey` ended a token with over 48 zones

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. Every job then failed, with no warning to anybody.

**Cause.** A token's new keys had to fit in one value of the registry, and the rest were dropped in silence, the outermost first.

**Fix.** In version 7 of apply they take up to 16 pages. A token that needs more than those 768 is refused. If one outgrows them later, its deepest zones go without, and the administrator is warned. Refusing all tokens beyond 48 would have taken `/` from any large team.

**Test.** `rekey-ends-a-token-with-many-private-directories`, `TestATokensKeysComeInPagesThatEndWithIt`.
