# A reader beside an editor got two versions

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. Beside an unsaved edit, a `stat` moved an open reader to another machine's rewrite.

**Cause.** [An earlier fix](unsaved-truncation-hides-anothers-saves.md) moved the node whenever the counts of saves differed.

**Fix.** A look moves an edit only to a version that begins with the one it has.

**Test.** The scenario `reader-beside-an-editor-gets-two-versions`.
