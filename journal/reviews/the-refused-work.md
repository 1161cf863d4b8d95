# The work that CI refused

After commit 17496af came work that mixed fixes with features, speed work and a new layout, and that failed `go vet`.
Its separate commits, 0eee03b among them, are gone. Its last tree is kept whole in commit f39a399, which is in the history although
none of its files are. `git show f39a399:journal/README.md` lists its own account. Only its fixes were brought across, by hand.

## What came across

| bug in the code of 17496af | entry |
| --- | --- |
| A change of voters could lose committed entries, and the simulation of the log found six more faults. | [a-change-of-voters-lost-saves](../bugs/a-change-of-voters-lost-saves.md), [no-node-had-a-snapshot](../bugs/no-node-had-a-snapshot.md) |
| One user starved a device that accepts no vouches, which failed the campaign. A slow device was asked to vouch again and again. | [a-user-starved-a-replaying-device](../bugs/a-user-starved-a-replaying-device.md) |
| A device gave up a node whose reply was still arriving. | [a-slow-line-stopped-a-device](../bugs/a-slow-line-stopped-a-device.md) |
| Declined or recalled leases cost their holder a lock. | [a-lease-cost-its-holder-a-lock](../bugs/a-lease-cost-its-holder-a-lock.md) |
| Honest saves were void behind an old lease. | [saves-were-void-behind-an-old-lease](../bugs/saves-were-void-behind-an-old-lease.md) |
| The servers alone could make a replay take all memory. | [a-false-epoch-took-a-clients-memory](../bugs/a-false-epoch-took-a-clients-memory.md) |
| A stolen administrator's key could outlast its revocation, or break a chain of keys. | [keys-that-nobody-was-granted](../bugs/keys-that-nobody-was-granted.md), [a-revoked-key-opened-new-files](../bugs/a-revoked-key-opened-new-files.md), [a-thiefs-anchor-outlived-his-revocation](../bugs/a-thiefs-anchor-outlived-his-revocation.md) |
| A trace was not metered. | [one-trace-took-gigabytes](../bugs/one-trace-took-gigabytes.md) |
| `recover` forgot notes and the tips of protected directories. | [a-version-that-was-read-went-back](../bugs/a-version-that-was-read-went-back.md) |
| A journal whose unsynced pages were torn out of order was called damaged. | [chosen-bytes-ended-a-note](../bugs/chosen-bytes-ended-a-note.md) |
| A save between a lookup and an unlink made a mount drop later writes. | [one-open-file-became-two](../bugs/one-open-file-became-two.md) |
| Two tests failed by chance, since they were wrong. | [a-refused-upload-that-went-on](../bugs/a-refused-upload-that-went-on.md), and `TestAFileWhoseNameWentToAnotherMachineDoesNotReplaceThatOnes` |

Two more of its bugs were fixed in another way: [a leader that was still replaying](../bugs/a-replaying-leader-stalled-saves.md), and
[a home that was restored in place](../bugs/a-fork-was-called-consistent.md).

## What stayed behind

Tokens, jobs, sign-on, users' own rules, quotas, scratch directories, build caches, WebDAV, packaging, the new layout and all speed work stayed.
So did the fixes of holes that only those opened, which are most of the serious ones that its reviews found. Its change to
`TestContentsLastAsLongAsTheirLastName` stayed because it made the test easier; [the system was fixed](../bugs/a-slow-upload-lost-its-blocks.md) instead.

It also found these in code that 17496af has. Each costs time and no data, and its remedy there is part of the speed work or needs it. The first and the third have been tried here since.

- On 40 machines, some operations waited 9 s in a partition of ten nodes, and 24 s after all nodes had restarted (its `slow-machines.md` and `after-a-power-cut.md`).
  [The first is fixed, and the second did not show](../bugs/a-partition-of-a-rack-stalled-devices.md) under a light load.
- A node that is slow but alive keeps its clients, and a node can miss every moment at which the vouchers have caught up (`starving-under-a-bulk-load.md`).
- Loading 12 million files stalls, since the loaders' spot checks go overdue (`keeping-witnesses.md`). [A smaller load showed that here, and its remedy has been brought across.](../bugs/a-bulk-load-stalled-on-its-spot-checks.md)
- A device can put a thousand leases on one directory and leave, which delays the next save there by about a second for each such device (`what-one-user-can-do-to-holds.md`).

And it found two faults of tests: the campaign's judge can take one allowed answer under colluding vouchers for a merged fork (`judging-a-record.md`),
and a private mount differs from a local directory on a stranger's `chown(-1, -1)` of an open setuid file (`attacking-the-changes.md`).
