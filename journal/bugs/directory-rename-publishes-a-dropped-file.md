# A directory's rename published a dropped file

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. A shell wrote `staging/f` over a quota, and `mv staging release` published it empty.

**Cause.** A loss that had outlived its handle was looked for only on the renamed entry.

**Fix.** Such a loss keeps its path, and fails a rename of any directory above it, once.

**Test.** The scenario `directory-rename-publishes-a-dropped-file`.
