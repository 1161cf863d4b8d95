# An unsaved truncation hid another machine's saves

Date: 2027-01-09. Status: fixed, but for the case at the end of the fix.

**How it showed.** An independent test of the mount found it. While an `O_TRUNC` descriptor was idle, its mount saw an empty file whatever others saved.

**Cause.** Lookups and opens kept a node at its draft's version, unless the draft held only appends.

**Fix.** They now settle a draft that will not replace the version which they have found (`settle`): a bare change of size is saved, and an edit in place is laid over that version.
A rewrite that has bytes still hides other machines' appends on its own mount until it is saved. Showing them would move its end, and its writer's next `write` would overwrite them or fail. `unsaved-rewrite-hides-anothers-append` is expected to fail.

**Test.** The scenario `unsaved-truncation-hides-anothers-saves`.
