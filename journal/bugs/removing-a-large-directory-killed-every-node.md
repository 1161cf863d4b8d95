# Removing a large directory took every small node past its memory

**How it showed.** An independent test of the limits ran `rm -r` on 600,000 files that others were still adding to. All nodes passed their 256 MiB at once, and again at each start.

**Cause.** An undo log lists a removed directory as emptied, and takes its leaves from the checkpoint before. But that held only if nothing had changed there since. Otherwise all leaves were gathered in memory, several times over.

**Fix** (`ledger/undo`). It is always listed so. The log has the removal only for the tags that had changed, and a reader takes the others from the checkpoint. That is version 13 of the ledger.
A directory that was moved out of a tree which the same epoch removed was gathered too, since its new place was seen before its old one. The removed tree is now searched for it first.

**Tests.** `TestRemovingOrMovingALargeDirectoryDoesNotCopyIt`, `TestAMoveOutOfARemovedTreeGathersNoLeaves`, and the scenario `removing-a-busy-large-directory-kills-every-small-node`.

**Cost.** A read of such a directory's past also reads its changes in that log. A removed tree still takes memory for each of its directories.
