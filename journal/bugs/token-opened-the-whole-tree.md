# A token for one directory held the keys of the whole tree

Date: 2027-01-09. Status: fixed.

**Found by** a review of the manual's own limits. By default all of the tree is one zone. A job may have to replay epochs, so even with honest nodes a token's holder could decrypt whatever was saved anywhere. The manual's recipe for a cache did just that, with no warning.

**Cause.** `CreateToken` wrapped the keys of whichever zone a directory lay in. An administrator's next change of keys did the same, so a token also gained the root's keys if its directory lost its own readers.

**Fix.** A token is *confined* unless its maker asks for `--shared-keys`. That is a flag in its signed grant. `needsZone` gives a confined token only zones that it covers whole, at its making and ever after, and `token create` refuses a directory with no keys of its own. `cache create` gives an empty directory its own.

Two ways with no refusal were weighed and not built. Withholding epochs from jobs would leave them unable to work while nobody vouches, and would not hold against hostile servers. A key for each directory would make a rename encrypt its subtree again.

It costs this: scripts that make tokens for ordinary directories fail until they get the flag or an administrator's `rule set --readers`. A new cache's readers are a copy of those above it, and do not follow later edits of that rule, though groups do. Older tokens keep their keys until they are revoked and `rekey` is run.

**Test.** `a-token-needs-a-directory-with-its-own-keys`, `TestATokenGetsNoKeyThatOpensMoreThanItsDirectories`, and `TestTheTenCommands` for a cache.
