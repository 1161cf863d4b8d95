# A truncation by path undid locked writes

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. A `truncate` that only lengthened a file undid another machine's locked, synced writes.

**Cause.** After a lost race the draft replaced the newer version, with all the bytes of the older one.

**Fix.** A draft with no bytes of its own never replaces a version: it is made again on the newest (`mayReplace`). Nor does any draft carry old bytes over an append or a locked write.

Two simpler designs were tried on the existing tests first. Saving every truncation at once failed 11 of 34, and a failed rewrite then destroys the old contents. Always laying writes over the newest version breaks "Whole versions" (`TestVersionsNeverMix`).

**Test.** The scenario `truncate-by-path-undoes-locked-writes`.
