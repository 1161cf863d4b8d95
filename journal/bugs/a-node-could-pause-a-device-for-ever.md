# One node could pause a device for ever

**How it showed.** By reading the code of the pause that a node may ask of a device that is over its ration, and then in a test.
A [reviewer of the fixes for leases and pauses](../reviews/reviewing-limits.md) found this bug.

**The cause.** Each request to pause replaced the last. A device that pauses signs no update and no take, so it awaits no answer, and never had a reason to try another node.

**The fix.** A pause must end within 16 s of the answer to an update or a take, or be asked for while one is in flight. Any other request is ignored.

**The test.** `TestANodeCannotPauseADeviceForEver` in `device`. The fix costs nothing.

**A second fix.** A dishonest node could still ask for 16 s after each update, and the device stayed with it. A device now obeys, but goes to another node if the pause ends
more than 4 s after its update, which is as long as a node may take to answer (`TestADeviceLeavesANodeThatAsksForALongPause`). That costs a writer whom honest nodes slow so much a new session for each such pause.
