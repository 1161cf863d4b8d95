# `forkguard rm` removed the originals of copies that `--writeback` had lost

**How it showed.** Alice copied files on a mount with `--writeback`, was paused, and lost her lease. `forkguard rm -r` on the same home then removed the originals, and said nothing. A tester of the device's faults found it.

**Cause.** A command waited until the deferred changes were saved or kept in the home, and did not ask which. Only the mount's own removals did.

**Fix.** `rm` and `mv` now fail as those do, until an `fsync` has reported the loss. Once the mount has ended they work again: it reports the loss as it ends, unless it is killed.

**Test.** The scenario `writeback-copy-then-delete-deletes`, which now runs both commands too.

**Cost.** They fail meanwhile even for paths that have nothing to do with the loss.
