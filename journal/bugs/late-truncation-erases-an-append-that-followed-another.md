# A late truncation erased an append that followed another

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. Two machines opened a log with `O_TRUNC|O_APPEND`, and then appended. The second's earlier truncation erased the first's synced line.

**Cause.** An append in a draft that also had a truncation was not counted, so it looked like a rewrite.

**Fix.** Appended bytes are counted in any draft. If a draft with only appends after its truncation is overtaken, those go to the end of what the other machine has left (`rebaseEmptiedLog`).
The first fix saved the truncation before the first append, which [destroyed a good file](rewrite-with-o-append-publishes-an-empty-file.md).

**Test.** The scenario `late-truncation-erases-an-append-that-followed-another`.
