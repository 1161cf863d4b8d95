# A rewrite beside an append failed with ESTALE

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. On a lone mount, some writes of a rewrite failed while other programs appended.

**Cause.** The kernel sets its size to 0 when an `open` with `O_TRUNC` returns, even after a later append. The next append's offset was taken for a sign of another machine's.

**Fix.** An append's offset makes a former end only if another version has changed the size since it was last set here.

**Test.** The scenario `rewrite-beside-an-append-fails-with-estale`.
