# A lost lock drops a bystander's writes

Date: 2027-01-09. Status: open, but the bytes are kept.

**How it showed.** An independent reading of the documents listed it. When one program loses a lock, other programs on its mount get `EIO`, and their unsaved writes are dropped.
The mounts' recorder had come to excuse that. It now counts those calls under a rule of their own, which fails.

**Cause.** [Every update is fenced by all of the mount's locks](fencing-the-whole-mount.md).

**What was done.** A draft that no holder and no descendant of one has written is copied to `unsaved/` in the home before it is dropped, if there is room. The recorder takes no excuse from such copies.

**Why the rest stays.** A holder can have any process work for it, such as a build server that it reaches through a socket. That worker sends the mount just the requests that a stranger would, and has the same ancestors.
Saving the stranger's file therefore saves the worker's, after the next holder has begun. An error is better than that loss.

The same holds for `rewrite-fails-for-a-strangers-lock`. Letting the later `close` win there would silently replace what such a worker had saved under the lock.

**Tests.** The scenario `lost-lock-keeps-a-bystanders-writes-in-the-home`. `lost-lock-fails-a-bystanders-close` is expected to fail.
