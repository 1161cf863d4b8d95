# An unsaved truncation hid another machine's saves

Date: 2027-01-09. Status: fixed, but for the case at the end of the fix.

**How it showed.** An independent test of the mount found it. While an `O_TRUNC` descriptor was idle, its mount saw an empty file whatever others saved.

**Cause.** Lookups and opens kept a node at its draft's version, unless the draft held only appends.

**Fix.** They now move such a draft to the version that they have found, where that harms nobody (look.go). A draft that has only emptied the file gets a preview, which its writer's next change or a save undoes. An edit in place follows appends.
The first fix saved the draft at the look, so that [a `stat` changed its writer's outcome](stat-fails-a-rewrite-beside-anothers-append.md).

Any other unsaved rewrite, size or edit still hides other machines' saves on its own mount. The kernel has one set of pages for the file, so showing them would change it under its descriptors: that was tried, and [mixed versions](reader-beside-an-editor-gets-two-versions.md). `unsaved-rewrite-hides-anothers-append` is expected to fail.

**Test.** The scenario `unsaved-truncation-hides-anothers-saves`.
