# A user's own symlink was taken for its fetched copy

Date: 2027-01-05. Status: replaced by [another time for the copy](../transfers-distrust-the-local-disk.md#a-fetched-symlink-gets-another-time), which also fixes what was left.

**How it showed.** Alice saved a folder with her symlink `latest`, and fetched it to another place. `put own/latest/f /f` was then refused. Nothing was lost.
A [reviewer of the fixes for commands](../reviews/reviewing-doubts-about-commands.md) found this bug.

**The cause.** [The record of fetched symlinks](fetched-symlinks-were-still-followed.md) knows each by its target and its time, and a round trip keeps both.
It cannot go by a fetched link's inode, since one that was moved to another disk would then be followed.

**The fix.** `put -r` records the inode and the time of change of each symlink that it saves. Such a line excuses that one link, and only if it comes before any fetch of a link with its target and time.
No fetched link can be given that inode and time of change, so a record that is lost or out of date only refuses more.

**The test.** The scenario `own-symlink-is-taken-for-its-fetched-copy`. It also demands that the copy stays refused once it has been saved too, or has been fetched over the original.

**The cost.** About 60 bytes in the home for each symlink that is saved. An earlier version ignores those lines.

**What is left.** A link is still refused if this device had not saved it before a copy was fetched, or if it has since been renamed. Its time of change could show that it is older than the fetch,
but then a disk whose clock is behind would have a fetched link followed. The scenario `own-symlink-is-taken-for-a-colleagues-copy` is expected to fail.
