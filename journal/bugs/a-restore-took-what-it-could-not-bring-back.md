# A restore took away what it could not bring back

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fixes to `restore`, in six ways. A file had been moved, and could not return to its old name, for a scratch file, a rule, a protection or a purge. The restore still removed or replaced it under its new name. Four of these came with the fix that had it go on past such entries.

**Cause.** Each kind of omission had to remember to hold removals back, and only some did. Replacements were never held back. And omissions inside an added tree were found while saving, which under a quota is after the removals.

**Fix.** One step of the plan now does this for all kinds (`restorespare.go`). It lists the added trees, gathers the IDs of all that is lacking, by tags and so with no keys, and drops each step that would take one away. It repeats that for what those steps would have restored.
If a protection hides something, nothing is removed at all, since files can have left that directory as copies. So a restore that both adds and removes lists the added trees twice.

Lost contents are still found only when a save is void. By then an earlier update of a large restore can have replaced a later version of that file, which stays in the history. That was not reproduced.

**Test.** `restore-overwrites-a-rotated-file-that-it-cannot-bring-back`, `restore-removes-a-moved-directory-whose-name-a-scratch-file-took`, `restore-removes-a-moved-file-whose-name-a-ruled-directory-took`, `restore-removes-files-that-were-moved-out-for-a-protection`, `restore-under-a-quota-removes-files-and-is-then-refused-by-a-rule`, `restore-under-a-quota-removes-the-successor-of-a-purged-file`. `TestThePastUnderRandomRules` now checks it too.
