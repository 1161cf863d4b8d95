# Saving again took a rename onto itself for somebody's work

Date: 2027-01-05. Status: current.

**How it showed.** The `recovery` profile of the cluster's recorder found it. Bob's cut-off work was `mv /f /f` and then a save of `/f`. `recover --save-again` put his version beside the file as `f.cut-off`, though nobody else had worked. Nothing was lost.

**The cause.** Every repeated rename marked its source as emptied, so the version that was still there counted as a new one.

**The fix.** A rename onto itself marks nothing. It costs nothing.

**The test.** The scenario `save-again-takes-its-own-rename-for-anothers`.
