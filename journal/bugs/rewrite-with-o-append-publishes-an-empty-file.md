# A rewrite with O_APPEND published an empty file

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. A quota refused a rewrite that was opened with `O_TRUNC|O_APPEND`, and the good version was gone.

**Cause.** [An earlier fix](late-truncation-erases-an-append-that-followed-another.md) saved the truncation alone before the first append.

**Fix.** They are one update again, and are parted only if another machine has saved first.

**Test.** The scenario `rewrite-with-o-append-publishes-an-empty-file`.
