# A late truncation erased an append that followed another

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. Two machines opened a log with `O_TRUNC|O_APPEND`, and then appended. The second's earlier truncation erased the first's synced line.

**Cause.** An append in a draft that also had a truncation was not counted, so it looked like a rewrite.

**Fix.** Appended bytes are counted in any draft, and a truncation with nothing after it is saved before the first append. That costs one update, and others can see the file empty in between.
Saving it at the `open` would also work, but would empty the file even if the program then died without writing.

**Test.** The scenario `late-truncation-erases-an-append-that-followed-another`.
