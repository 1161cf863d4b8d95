# One open file became two inside a mount

**How it showed.** Two descriptors on one mount wrote different bytes of a file, both were closed with success, and the second `close` erased
the first one's bytes. It took one of: a rename by another machine between the opens, a `stat` that raced with a rename and then an eviction from
the kernel's cache, a directory renamed under `--stale`, or a save that had failed once. Also, a lock through one descriptor left another on an old version.
Reviewers of the mount found this bug at commit 17496af.

**Cause.** A lookup found an open file by its name, and by its ID only if it had hard links. Whatever took the name from the node made the next
`open` start a second one, which knew nothing of the first.

**Fix** (`internal/access/mount/identity.go`).

- Every lookup finds a file's nodes by its inode number and ID. A directory's node stays while it has a child. A stale view ends as soon as the device has made an update.
- A failed `fsync` or timed save no longer hides the file. Only a failed `close` does, as its bytes must not be read back.
- A file still needs a second node when another machine has saved a version that older descriptors must not see. Such siblings are now saved one at a time.
  A write to one first saves the others' drafts, a save moves the others to its version, and a lock brings them all up to date.
- An `unlink` counts the names of every file that has a writer. A save between the lookup and the `unlink` used to leave an old count, so that later writes were dropped.

**Tests.** `identity_test.go` and `TestAFileThatIsSavedDuringAnUnlinkKeepsItsOtherName` in `internal/access/mount`, and the scenarios `linked-file-splits-in-two`,
`moved-open-file-splits-in-two`, `stale-mount-splits-file-in-renamed-directory`, `failed-save-splits-file`, `lock-leaves-other-descriptor-stale` and `rename-splits-file-on-one-mount`.

`TestAFileWhoseNameWentToAnotherMachineDoesNotReplaceThatOnes` was changed. It failed now and then because Alice's claim had reached the node before her
mount was paused, so that nothing was lost and `fsync` rightly succeeded. Bob now creates the file exclusively, and the scene is set again if he finds it there.

**Cost.** With siblings open, a save takes one more read for each, and writers that alternate between them wait for a save each time.
A sibling does not see another's writes until those are saved.
