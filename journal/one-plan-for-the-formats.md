# One plan for the changes of format

Date: 2027-01-08. Status: current.

**The problem.** Six designs each change a stored or signed format: the charter, the cluster id, pins, zones, tokens and quotas. An abandoned line of work (f39a399) built
the last two with numbers that main has since used for other things. Some of those collisions merge with no conflict: its registry letter `q` is a quota, and main's is a queue.
It also added fields that are always written, so no stored history would decode.

**Options.**

| | upgrades for users | risk |
| --- | ---: | --- |
| each design takes the next free number when it is ready | up to six, each a stop of all nodes | branches collide unseen |
| one version of apply for all six | one | nothing can be finished until all are, or the meaning of a version changes under stored data |
| numbers set aside now; two versions of apply; one release | one | a few numbers may stay unused |

The third was chosen. A program follows every version of apply, so a cluster of ee36c88 goes to the newest in one step.

**Rules.**

1. Old bytes decode to the same values and hashes. A new field stands behind a flag bit, a new kind or a version of apply.
2. A number is never used again, even if its feature has gone.
3. A service whose messages change gets a new name, so that an old program is refused in words. No code serves old programs.
4. What a release writes is frozen before its format changes: `internal/lab/scenarios/freeze.bash` for a whole cluster, and `internal/lab/frozen` for rare records.

**The numbers.**

| | ee36c88 | charter | cluster id, runs of epochs | pins | zones | quotas | tokens |
| --- | --- | --- | --- | --- | --- | --- | --- |
| version of apply | 3 | 4 | | 5 | 5 | 5 | 5 |
| bit in an amendment's `parts` | 1, 2 | 4 | | | 8 | 16 | 32 |
| hash domains | 0 to 20 | 21, 22 | | 23 header, 24 ticket, 25 pages of a list | | | 26 token, 27 job |
| registry letters | `/ a c d h i k l n p q r s t x` | | | | | `u` | `e j o v` |
| archive calls | 0 to 14 | 15, 16 | 20 | 21 | | 22 | 23 |
| ledger | 4 | | 5 | 6 | | 6 | 6 |
| device's journal | 5 | 6 | | 7 | | | 7 |
| notes | 2 | 3 | | 4 | | | 4 |
| a node's `membership` | 2 | | 3 | | 4 | | |

Archive call 17 finds a moved id, and 18 counts blocks. New files, each at version 1: a root key, a request to one, a rebuild's plan, and a home's `deferred` and `audited`.
Apply 4 also bounds a protected rule's lists, and lets only readers write. Domain 20 and call 14 belonged to nodes' certificates. The new fields of a header and of an update,
for pins and tokens, are written only from apply 5 on. A token's certificate is called `TokenGrant`. The session's frame `Offer` comes after `Checking`.
A node's zone is a list of its own in the amendment, since a `Node` has no flag to spare.

**What was taken in the end.** The table was wrong to tie pins to a version of apply: a file system with no root keys stays at apply 3, and would have needed a second live path.
So a header says its own form. Tests also demand a ledger's version and services' names for each version of apply, which the table had not allowed for.

| | took |
| --- | --- |
| scratch rules and zones | apply 5, ledger 6, `forkguard5/*`, `forkguard-blocks/3`. A zone is behind bit 256 of a node's state, so bit 8 of `parts` and membership 4 are free |
| pins | ledger 7, journal 7, notes 4, `forkguard6/*`, `forkguard3/notes`; domains 23 to 25, 28 (the roster) and 29 (an epoch's changes of pins); frames 13 and 14. Archive call 21 is free |
| kept for tokens and quotas | apply 6, ledger 8, frames from 15, and their bits, domains, letters and calls above |

**After c5aac43.** Its formats are frozen as `v9` and `cluster-c5aac43`. The fixes since share one step: apply 7, ledger 9, `forkguard8/*`, `forkguard-blocks/5`,
and a new name for each of the log's services, so that nodes which apply differently never share a log.

**After 2f4f95cf.** The changes since share one step again: apply 8, ledger 10, `forkguard9/*`, `forkguard-blocks/6`, and a new name for each of the log's services.
