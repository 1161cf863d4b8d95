# Leases and locks

2027-01-05

## The problem

Every read cost a signature, a round of consensus and a proof, even of a file that only its reader touches. And `flock`
succeeded on two machines at once. AFS and NFSv4 solve both with leases, but they trust the server to recall them. Ours had to
keep the guarantee: a stale answer, or a second holder of a lock, means a fork.

The hard part is the dead holder. Somebody must say that its term has passed, and neither the servers nor any one user can be
believed about that. The design came from a randomized model, in which the obvious scheme (the writer waits, and signs that it did) fails
as soon as one user helps the servers. So the state has a clock: `aged` in each structure, and `ripe` and `forced` in each header.
[The protocol](../spec/protocol.md#13-leases-and-locks) has the rules. This entry is about where the code left that design, and what went wrong.

## What differs from the design

These were weighed on paper. Only the chosen side was built.

**A release is counted.** The design had an uncounted release, since a counted one queues behind its holder's own blocked update: two
holders that each write under the other's lease would wait out the term. But uncounted structures would have touched every place that
finds, prunes, audits or replays an epoch. Instead a node keeps an update back for at most 100 ms, and not at all once a release is queued behind it.
That was needed anyway. With the design's wait of a whole term, the writer's seals and renewals would wait too, and it would lose its own locks.
It would also learn of the lease only at the end, and then need a second term of its own. The price of counting is one write to the holder's journal.

**A renewal lists what is kept.** Takes and releases as separate requests need care whenever an outcome is lost: a cancelled call, a full disk,
another copy of the home. A list of what to keep repairs all of those with the next renewal. It also replaces the design's rule that a break deletes
the whole incarnation: a renewal that names a broken hold is refused, which is as safe. The work of an update then follows the leases that it meets,
and not all that their holders have. And a holder that was cut off loses only the locks that somebody wanted.

**A late lock is not a lost lock.** `Held` turns false when the term ends, but the lock comes back if nobody took it meanwhile. Otherwise every change of
leader that took 1.5 s would fail the transactions under way. Writes do not depend on that choice, since fences are judged in the state.

**An update that meets a lease can step aside.** A void update takes all behind it along, to keep their order. For `Apply`, whose callers have no order, the update says
so, and the others go on. In the test, one client made 529 saves elsewhere during the 2.34 s that its save waited for a dead holder.

**Leases are indexed by a tree.** Lists of holders in one record for each directory would have been simpler, but an update must also find the leases below a path. The root's list would
then name everybody, pass 16 KB, and be in every epoch's witness. In a nested trie, an update far from any lease stops after a name or two. While no hold exists, the header says so, and apply looks at nothing.

## What went wrong

- **A save under 200 holders took 9.4 s.** Every test with a few holders passed. News between nodes was limited to 1,024 bytes, so a recall of 200 leases broke the link, and
  the other nodes went on renewing until the leases fell idle. The limit is higher now, but the real mistake was that progress rested on news that may be lost. Every node now also recalls what
  a refused update in the log has met. Afterwards the save took 47 ms, and 83 ms at most in 8 runs, with all 201 clients and 3 nodes in one process on a machine whose load was twice its cores.
- **A node's own check could be passed by.** At first it only kept back a structure that would break a young hold at its tip. A hostile user can pipeline one structure that changes what the next
  one meets, and so make every device wait for a term, again and again. Now the proposer's clock goes into the log with the structure, and the break makes it void where it is applied. This was found by reading, as was the next.
- **That check first covered only `forced`.** Two users could then have raised `ripe` and made reads stale on honest servers, which no number of users could do before.
- **The node's term was first a little shorter than a client's**, so that it would never delay an honest writer. That let a hostile user force breaks which nobody else could yet confirm, and hold up everyone
  for 100 ms at a time. It is now 30 ms longer.
- **A lease in a checkpoint stopped the search for blocks in use**, which garbage collection and backups need. The indexes are stored like directories, and that search decodes all that it finds in one. Leases are now entries too.
- **The first tests missed most clauses.** `mutate` took away 147 conditions in the new code of `state` and `verify`, one at a time, and 78 went unnoticed by those packages' tests. After more tests, two of the
  survivors still mattered: they refuse an update whose search for leases stopped short. Without them, a writer could hide another's lease behind many of its own, or behind many changes. Both have tests now.

## What it costs

The generated peak at a tenth of its rate, with a tenth of its users and files, so that each client is as busy as at the peak. There all directories are shared and written. The commits just before and after
ran side by side for 30 s, four times, on a machine that was busy with other work.

| | before | after |
| --- | --- | --- |
| client CPU for each operation, µs | 322, 300, 209, 206 | 324, 302, 209, 208 |
| server CPU, µs | 528, 505, 353, 322 | 531, 511, 358, 328 |
| overhead, bytes | 2,253, 2,293, 2,079, 1,974 | 2,278, 2,263, 2,071, 2,037 |
| read p99, ms | 16.4, 10.5, 132, 198 | 23.4, 10.8, 129, 171 |
| save p99, ms | 18.6, 12.2, 146, 285 | 25.8, 12.2, 162, 221 |

The p99 followed the load tool's own delay in every run, so it shows little either way. A header grew by 3 bytes while no hold exists, and by at most about 12.

## What is left

- After a dead holder's lease or lock has been broken on one user's word, a device that has not seen that epoch for a term waits, once, for up to 2.2 s, unless enough other users are connected to confirm it.
- A lock costs two seals a second for as long as it is held, and a lease one while it is in use.
- Waiting for a lock is polling, at up to 20 reads a second, and is not fair.
- Renewals share the device's counter, so they wait behind its own slow updates. A lock that is wanted by another can be lost that way.
- The holds of a device that never returns stay in the state until an update meets them.
