# The copy of a dropped draft lacked stores through a mapping

Date: 2027-01-10. Status: fixed.

**How it showed.** It was a known issue. The file in `unsaved/` had only the pages that the kernel had handed over by then.

**Cause.** The other dirty pages come only after the draft is dropped, and were refused.

**Fix.** Refused pages go into a clone of the draft, and the copy is written again 0.1 s after the last, or at the last close. We first did that within `close`, but after a failed page the kernel fails `close` without asking the mount.

**Test.** The scenario `truncate-with-no-lookup-mixes-no-versions`, which now demands every store.

**Cost.** Such a draft stays until its last writer has closed the file.

**A bug of the first fix.** An independent test stored one more byte after the failed `close`. That page had been read again from the other version, and replaced the good one in the copy. Pages that are filled after the drop now stay out. The scenario is `later-store-erases-stores-from-the-kept-copy`.
The copy was also still short in four of our six tries. We had kept the clone only while the node was known to have pages, which it need not be just then. Any descriptor that can map the file now counts (`kept-copy-still-lacks-a-mappings-later-pages`).
