# A very deep symlink escaped the check

Date: 2027-01-05. Status: current.

**How it showed.** Bob stored a symlink to Alice's secret under 18 directories with long names, and two harmless links that led down to it.
She fetched the tree, and her `put out/notes /back` published the secret.
A [reviewer of the fixes for storage and commands](../reviews/reviewing-storage-and-commands-again.md) found this bug.

**The cause.** [The check for fetched symlinks](fetched-symlinks-were-still-followed.md) resolves a path itself, and took a name that it could
not look at for one that is missing. A resolved path can be too long for `lstat`, while the kernel still gets there through the links.

**The fix.** A path that resolves to one so long is refused, with "file name too long".

**The test.** The scenario `put-reads-through-a-very-deep-symlink`.

**The cost.** Such a path is refused even if its symlinks are the user's own.
