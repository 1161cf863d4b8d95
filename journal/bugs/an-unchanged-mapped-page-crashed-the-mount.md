# A dirty page with no change in it crashed the mount

**How it showed.** A program mapped a file of 9 MB, set a flag in it and cleared that again. Another machine saved the file, and the program took its lock. The mount panicked, and all that was unsaved on it was lost.
A tester of the clients found it.

**Cause.** Only the bytes that differ are taken from such a page, so the draft was given none. A large draft that had never been written in its middle was taken for one that was written from its start, and the mount began to send a temporary file that did not exist.
A first write that failed early could have done the same.

**Fix.** A draft is sent while it grows only if its temporary file holds all of its bytes.

**Test.** The scenario `unchanged-mapped-page-crashes-the-mount`.

**Cost.** None.
