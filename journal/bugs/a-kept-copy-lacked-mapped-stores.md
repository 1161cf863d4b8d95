# The copy of a dropped draft lacked stores through a mapping

Date: 2027-01-10. Status: fixed.

**How it showed.** It was a known issue. The file in `unsaved/` had only the pages that the kernel had handed over by then.

**Cause.** The other dirty pages come only after the draft is dropped, and were refused.

**Fix.** Refused pages go into a clone of the draft, and the copy is written again 0.1 s after the last, or at the last close. We first did that within `close`, but after a failed page the kernel fails `close` without asking the mount.

**Test.** The scenario `truncate-with-no-lookup-mixes-no-versions`, which now demands every store.

**Cost.** Such a draft stays until its last writer has closed the file.
