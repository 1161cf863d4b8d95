# Trying the new features in pairs

Date: 2027-01-10. An independent test of `bf31d017`, and of what landed in the hour after it, with the real programs on one busy machine. Its verdicts are model-labelled.

## What broke

Each has a scenario of that name. All were fixed within the hour, and I saw their scripts pass.

| kind | scenario | cause |
| --- | --- | --- |
| loss | `one-disk-at-two-mount-points-loses-blocks` | Two pack stores wrote one folder, and three of ten saved files were gone. A mistake in my first script made that all ten. Only the paths' text was compared |
| loss of the local copy | `sync-empties-a-folder-whose-directory-is-replaced-during-the-run` | The directory's ID was checked only in the first round |
| loss from the tree | `sync-deletes-the-original-of-a-lost-deferred-copy`, `gateway-deletes-the-original-of-a-lost-deferred-copy` | Each command that removes must ask about losses itself, and the new ones did not |
| leak | `sync-publishes-a-private-directory-that-is-rotated`, `sync-publishes-an-edited-file-of-a-rotated-private-directory` | Any directory of the name passed for the private one. The first fix knew only unchanged files |
| leak | `sync-publishes-a-late-write-to-an-excluded-file` | A rescued file got a name outside its directory and its pattern |
| wrong answer | `user-sync-keeps-a-leaver` | Names with capitals, and headings that invert or add a status |
| wrong answer | `refused-update-misses-what-a-mount-has-deferred` | An update that would change nothing recalled no lease |
| wrong answer | `gateway-misses-what-its-own-homes-mount-has-deferred` | A command waited for the mount's queue only at its start, and nodes pass over the asker's own leases |
| wrong answer | `sync-dates-a-file-of-the-far-future-in-the-past` | An overflow |
| failure | `sync-reads-the-holes-of-a-sparse-file`, `gateway-refuses-a-move-with-no-overwrite-header` | A hash over all zeros; the WebDAV library's defaults |

Most have one shape: a guard that was written for a short command, or for one moment, and a newer caller that runs on.

## What held

| area | what was tried |
| --- | --- |
| segments | Six random runs against a model, of 100 to 260 steps each: edits, holes, truncations, `cp`, `restore`, `sync`, new keys, a quota, a retention of 4 s, and ranges by `cat`, mount and gateway. One run each with a purge, and with a store that mimics S3, a private directory, a backup and a restore |
| `get` | Killed and resumed after eight kinds of change. A tree with 48 descriptors, no `/proc`, no root, a full disk, and into a mount |
| kept locks | 18 cases in three modes of the mount. Three writers of SQLite on two mounts, four runs of 80 s with paused mounts and nodes: 1,799 commits, none lost |
| touch lists | Two mounts and a gateway took turns against a local directory, with hard links, renames, a protected directory, and paths beyond a list's depth: six runs, 31,000 draws |
| recalls | With the holder paused for 0.9 s: `snapshot add`, `cp`, `put -r` with `--delete` or `-u`, `restore`, `sync`, `du`, `diff`, `log`, a job, and another machine's mount and gateway |
| `sync` | Odd names, hard links, quotas, a full disk, lost rights, and a fork with `recover --save-again` |
| the gateway | Symlinks into and out of private directories, a replaced top, conditions, a lost lock and an alarm |
| `cache serve` | 24 writers under a quota, with entries that are refused: each 200 could be read back |
| several disks | A clone, a disk that is out during collection or a purge, one that was forgotten or relabelled, and a backup aimed at one |
| the upgrade | From `2f4f95cf`, five times, beside a writer, with a killed write-back log and lock, after a stop and after a crash |

**Not tried:** cut networks, losses of power, a real S3 store, hostile servers beyond a plain fork, and lagging nodes. Sign-on was only read.

## Doubts

- `user sync` gives `release` to the members of one group that is named "Fans, Release".
- A sign-on service that is killed between enrolling a newcomer and adding her to `signon` leaves a device that her absence from an export never revokes.
- A private directory that is renamed in a folder whose record is then damaged, or dropped with `--anew`, is saved as an open one.

## The scenarios that changed from `2f4f95cf` to `47ab0298`

I read each changed script, and agree with [the earlier review](reviewing-the-tests-that-changed-after-2f4f95cf.md). Those that ask less follow a refusal or a limit that it judged, and assert that.
`a-forked-unattended-job-succeeds` was expected to fail. Its successor, `no-token-is-unattended-unless-its-maker-says-so`, demands the refusal, and a note that shows the fork.
Two became stricter: the recorders now run with every rule.

## Later changes of tests, and limits

Agreed: CI's one queue, three tests that moved or joined the slow tier, the mended script of the two mount points, and the gateway's lack of shared locks.
Not agreed as a limit: `sync` cannot rename a directory under a full quota of files. One update could do that, so it is a small open bug.
