# Trying to make two mounts lose a write

The mount had just been redesigned: it knows entries by ID, a lost lock fences all of it, a late truncation yields, and `--writeback` has a log.
This check was made without a part in writing that. It read the code for conditions that stand in for a promise, and tried each with two real mounts and one node,
as root, on a machine with a load of 100 to 250. Then it ran loads whose results can be checked exactly.

## What was found, and fixed

| what happened | the cause | scenario |
| --- | --- | --- |
| `RWF_APPEND` replaced lines of both machines | a draft that was behind a sibling's save was laid over it at its old offsets; and an append that moves leaves the kernel a smaller size | `append-by-flag-beside-a-newer-descriptor` |
| after a kill, closed files were not saved, with no other writer | the log described a file that an append had made without its hidden attribute, so its own update looked like another's | `writeback-log-is-saved-after-an-append-made-a-file` |
| a truncation emptied what a holder had saved | any lock on the file counted as keeping others out, a shared one too | `truncation-beside-a-lock-that-keeps-nobody-out` |
| the same under a lock file | a whole rewrite was not counted | `truncation-yields-to-a-rewrite-under-a-lock-file` |
| the next holder read old data | the unlock asked whose thread had written after that had ended, and collected no other file's pages | `unlock-saves-what-an-ended-thread-or-a-mapping-wrote` |
| `fallocate` put zeros over an append | a draft with no bytes replaced the file | `fallocate-keeps-another-machines-append` |
| one flipped bit lost the rest of the log in silence | a wrong length looked like a last entry that was cut short | `damaged-writeback-log-is-reported` |
| a follower read one line twice, and missed another | bytes at the end were read before they moved | `reader-follows-a-log-that-is-appended-to-by-flag` |

The first two were found by loads, and not by reading. `RWF_APPEND` alone lost nothing, nor did `O_APPEND` alone: it took both on one mount.
Random changes with a kill found the second at the fourth kill. `writeback-survives-kills-at-random-moments` is a shorter form of that load. It missed this bug on three seeds, and fails if the log is removed.
Our first script for the bug passed too, since a shell's `>>` saves the empty file before it writes.

## What is left

- **A holder reads zeros past the end of a file that another machine has shortened**, since the shell that made the kernel ask for the size is gone. The kernel ignores a short read if a write or a notice has ended since it asked.
  Holding writes back, and failing a read that one may have overtaken, fixed the case of a read that lies wholly past the end (`holder-reads-no-zeros-past-the-end-of-a-shortened-file`).
  The last page is still padded while another thread writes (`holder-reads-no-zeros-in-the-last-page-of-a-shortened-file`): in 3 of 3 runs, and not at ee36c88. Its read does not show whether the kernel's size is too large.
  [A later design](../a-file-keeps-its-inode.md#a-size-that-is-too-large) has replaced those waits, and both scenarios pass. The load that follows was not repeated on it.
  With four holders and no local writer, 1 of 688 locked reads got zeros before that fix, and 1 of 679 after it.
- **A busy follower still reads appends by flag before they move** (`busy-reader-follows-a-log-that-is-appended-to-by-flag`), as at ee36c88. The log itself is whole. They are saved when the kernel asks for the size, and one can come between that and the read.
  Saving each write at the end while the file has a reader would close it, at the price of an update for each write of any growing file that somebody reads.
- **A file that is bound over a shared one is uncovered** if the shared one is open here when another machine edits it, or if its directory is renamed and the old name is looked up (`covered-file-stays-covered-while-it-is-open`, `covered-file-stays-covered-when-its-directory-is-renamed`).
  `fuse_dentry_revalidate` in Linux gives up a name for another node, for a miss, and for any error but `EINTR` and `ENOMEM`, and its mounts go with it. So a lookup that fails for an alarm should do the same; that was not tried.
  The first case follows from a descriptor's keeping its version. Both were [fixed later](../a-covered-name-keeps-its-node.md).

## What held

Each load ran for 12 to 60 s, once to three times.

- Working directories, `O_PATH` descriptors and open files, while another machine swapped directories, linked and removed. Under `--stale` some calls gave `ESTALE`, and none reached the other tree.
- Appends with `O_APPEND`, with `O_SYNC`, and with the flag from `fcntl`, through a hard link whose other name kept moving. One `writev` of 40 MB beside another machine's append.
- Counters under locks, by `ftruncate`, `O_TRUNC`, mappings and ranges. Copying and truncating a log under its lock. SQLite with `VACUUM`. The first, the second and SQLite also with the mount in a PID namespace of its own.
- A counter under a lock file while mounts were paused for 3 s: no value was confirmed twice. `put`, `rm`, `mv`, `mkdir` and the snapshot commands failed while a lock was lost.
- The log against another machine's later append, `put`, new file and swapped directory, after a kill and after a pause. Nothing was undone. The overtaken changes were kept in the home, and an append is among those, although it could have been merged.
- A home that kept filling, `git push` and `git gc` from both sides, `rsync`, and saves in place and by rename beside readers.

Not tried: a mount by another user than root, `--allow-other`, failing nodes, loss of power, and the budgets of memory and descriptors.
