# A stat failed a rewrite beside another machine's append

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. After `O_TRUNC`, another machine's append and a `stat`, the first write failed with `ESTALE`.

**Cause.** [An earlier fix](unsaved-truncation-hides-anothers-saves.md) saved the truncation at the look, which moved the append to where the writer stood.

**Fix.** The look saves nothing. It shows a preview, which the writer's next change undoes.

**Test.** The scenario `stat-fails-a-rewrite-beside-anothers-append`.
