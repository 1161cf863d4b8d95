# An ftruncate zeroed another machine's append

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. An appender's `ftruncate` to a larger size turned another machine's earlier append into zeros.

**Cause.** The truncation noted the newest version, but its draft was made from the older one that the descriptor had, and replaced the newest.

**Fix.** As for [a truncation by path](truncate-by-path-undoes-locked-writes.md). Reading that code showed a second mistake: an append that came after such an `ftruncate` was kept twice, in its place and at the new end. It now stays in its place, unless the draft has bytes there.

**Test.** The scenario `ftruncate-zeroes-anothers-append`, and `TestContentsAgainstAModel`, which fails for 22 of its first 40 seeds at c5aac43.
It also showed a needless `EIO` when such a file was lengthened and renamed elsewhere meanwhile (seed 3665).
