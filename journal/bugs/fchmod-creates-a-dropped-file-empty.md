# An fchmod created a dropped file, empty

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. After a lost lock had dropped a new file's writes, `fchmod` and `close` published it as an empty file.

**Cause.** Any change revived the dropped draft as an empty one, even a write that then failed.

**Fix.** Only a change of contents that is let through revives it.

**Test.** The scenario `fchmod-creates-a-dropped-file-empty`.
