# An overtaken rewrite is ordered first

Status: replaced. [An overtaken rewrite fails](../an-overtaken-rewrite-fails.md) now.

## The problem

[A late truncation](../a-late-truncation-yields.md) must not erase what was saved under a lock, and FUSE does not say which programs work under one. So any save with a fence counted, and the later of two rewrites failed with `EIO`.
One open database on the other machine was enough, or `--writeback`, or a rename. Both recorders of mounts failed on that.

## Options

A stranger's lock and `flock LOCK cp NEW FILE` look the same, so they must have the same outcome. The second forbids replacing the other version, and the first forbids an error. A mix is no whole version. That leaves success, with the other version in place.

| | |
| --- | --- |
| Succeed, and drop the bytes | The loser of any other race is in the history. Here a confirmed version would be nowhere. |
| The same, only if all writes came before the other save | Needs a round trip after each write, and the others still fail. |
| The same, only for rewrites that took under a second | Two large copies still fail. |
| Save it, and then restore the other | Readers see the erasure, and a crash leaves it. |
| **One update with two changes: write it, and write the other's contents back** | Chosen. |

The two rewrites were open at the same time, so either order is one that close-to-open allows. The history has a version for each change, and no reader sees the state between two changes of one update.
The update is conditional on the other's version. It costs what replacing that version would, and nothing where there is no race. The servers need no new rule.
The contents that are put back keep their time, but get a new version number, and the log names the device that put them back.

The attribute `forkguard.saves` gains a third count: those edits under a lock that were whole rewrites. It is left out while it is 0, so older values mean what they did.
An edit of a part builds on bytes that the truncation removed, so nothing can be ordered before it, and `close` still fails.

## Where the order is known

- A program can open its output, wait for a lock, and then write. It comes after the earlier holder, and ordering it first would lose an update.
  So a first write under a lock that is newer than the truncation reads the newest version. If the rewrite overwrites all of that, it replaces it, as on a disk. If not, it fails: a disk would keep the other's tail.
  An update's fences do not name their files, so a stranger's lock counts here too, but only if it was asked for and granted between the truncation and the first write.
  That missed several cases, and [has been replaced](a-write-follows-the-last-lock.md).
- Appends, and descriptors that were opened after the truncation, may have begun after the other save had ended. They fail as before.
- Writes that go on after the first part was superseded fail, or they would land in the other version.

## Wrong guesses

- The first test started a shell for the other machine's save. The child closed the rewrite's descriptor, and so saved it before the race.
- The search of the history stopped at the first version with the truncated contents. A superseded version can have those, and would hide the locked save behind it from a third machine.

## What was run

Three mounts rewrote one file for 20 s. Two held unrelated locks, and the third had `--writeback`. Before, 314 of 1,228 rewrites failed. Now none of 1,161 did, and 240 were superseded. No read found a mix.

The recorders ran for a minute each, with faults, on a shared machine with a load of 20 to 170. They seldom make rewrites overlap.

| recorder | seed | result |
| --- | --- | --- |
| the project's | 771301 | One violation, of another cause. A holder's `close` saved its change, but failed because the lock was then lost and a stranger's file was dropped. A descriptor that has written now hears only of its own losses (`close-fails-for-a-saved-file-under-a-lost-lock`). |
| the project's | 771302, 771305 | All rules held. Only the second had that fix. |
| the first, which has no excuse for a mount that has lost a lock | 771303, 771304 | 136 and 45 calls failed with `EIO`, each while its mount logged a lost lock. In the first run one program's two pushes, of 105 and 39 s, both lost their race for a branch, which broke "progress". |
