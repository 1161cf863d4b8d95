# A write to a sparse file undid another machine's `setxattr`

**How it showed.** Bob had a file with a hole open. Alice set extended attributes. When Bob wrote and closed, they went back to what they had been at his `open`.
A tester of the clients found it. An `fsetxattr` through such a descriptor did the same to any file.

**Cause.** The mount lists a file's holes in a hidden attribute, and attributes are saved as one set. It took the others from the version that was opened.

**Fix.** A save that has to list holes reads the newest attributes, and is made only if the file still has that version. If it has not, a save that merges starts again,
and any other leaves the attributes alone, so that `du` counts the holes until they are made anew. Changing an attribute of an open file reads the newest ones too.

**Test.** `TestAnOpenFileKeepsTheExtendedAttributesThatAnotherMachineSets`.

**Cost.** One more read for each of those calls. `--writeback` no longer defers saving a sparse file that already has an entry.
