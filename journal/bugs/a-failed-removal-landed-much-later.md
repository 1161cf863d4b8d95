# A failed removal landed much later

Date: 2027-01-05. Status: current.

**How it showed.** `rm -r` got no answer and exited 3. Much later a mere `ls` sent it, and it removed what a colleague had saved
meanwhile. Nothing was said.
A reviewer of the commands found this bug at commit 17496af.

**The cause.** A signed update holds its device's counter, so the next run must settle it, and always sent it whole.

**The fix.** A later run sends an unconditional removal redacted if it is over ten seconds old. The servers then order it as void,
unless they have it already. The run says how each update of an earlier run ended. A late write still applies, and leaves the
version that it replaces in the log.

**The test.** The scenario `failed-rm-lands-later-in-silence`, which now demands both that the file survives and that the user is
told.

**The cost.** Such a removal, and whatever was signed behind it, must be made again.
