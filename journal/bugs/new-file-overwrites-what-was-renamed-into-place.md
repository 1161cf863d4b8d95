# A new file overwrote what was renamed into its place

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. A new file's late `close` erased the file that another machine had renamed to its name.

**Cause.** `findFencedWrite` noticed a rename only by the ID of the truncated file, and a new file has none.

**Fix.** For a new file, any rename or link to its name counts as a save that must stay, with a lock or without, so `close` fails with `EIO`.
That first failed `locked-rewrite-keeps-the-truncated-bytes`, whose writer locks the other file before it writes anything. Such a writer still replaces it.

**Test.** The scenario `new-file-overwrites-what-was-renamed-into-place`.
