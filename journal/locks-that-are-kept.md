# Locks that are kept between a program's calls

Date: 2027-01-10. Status: current.

**Problem.** A commit of SQLite makes nine `fcntl` calls, and each was an update. For 200 commits on a mount, they were 1,800 of 2,734 round trips.

| option | |
| --- | --- |
| Leave locks to the kernel | The bound on any gain, and no lock between machines |
| One lock of the state's for each file and mount, with the union of its programs' ranges | Serves several processes too. But one owner's loss becomes everybody's, and the limit of 64 ranges applies to the union. Not built |
| A new kind of hold that nodes recall like a lease | Needs a new format, and a take that nodes hold back. Not built |
| **An owner's own lock grows to the whole file, and shrinks when asked** | Chosen: 900 round trips, of which 806 are the commits' saves |

**Why it is safe.** The state always holds at least what the owner does, so nothing changes in `core`. Fences name the same hold. A node's word that a lock is wanted needs no proof:
a false one costs speed, and a missing one makes the asker wait.

**How others tell.** A cover has the last byte of all, which no program can lock. A refused take is followed by one read. If the holder has that mark, the take is repeated.
Every node applies each refusal, and tells its own clients, so no message between nodes is needed. `F_GETLK` asks by taking the mark itself.

**What we nearly got wrong.**

- A cover that stayed with its last owner would mark that owner's lock as lost, long after it had let go. The mount would then drop drafts that had once been under it. So an idle cover belongs to nobody.
- Taking the whole file would break a silent holder's lock on other bytes, which nobody wanted. So a read comes first, and any other holder, even one that has run out, prevents the cover.

**What it costs.** A refused `F_SETLK` takes one more read. The first asker pays two more updates. A file that has been asked for goes without a cover for 2 s, and then twice as long each time, up to a minute.
Two processes that take turns on one mount count as rivals, and gain nothing while they overlap.

**Tests.** `client/keptlock_test.go`. The mounts' recorder and the tests of SQLite under faults now run through covers.
