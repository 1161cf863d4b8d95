# Checking the promises with tokens, cold history and pages

These, with quotas, purging, sync and listeners, were checked apart from the work that made them. They are promises 215 to 240 of [the list](../../internal/lab/promises/LIST.md).
[A later entry](one-list-of-promises.md#the-last-runs) has every run of the recorders.

## An audit had become costly to serve

An audit of 4,800 epochs, with 1,500 files in one directory, cost a node 2,660 ms of CPU. Before the undo log it was 770.
A replay skips empty epochs, so its last view is a little behind the next that it needs. The ledger chose the start with the fewest epochs to apply, which was now always a rewound state, and hashed its directories anew each time.
It now goes on from a view that only empty epochs follow, and the audit costs 480 ms (`TestAReplayKeepsItsViewAcrossEmptyEpochs`). That is one run each, at a load average of 40 to 70.

## The tests that were replaced

| test | what it had lost | now |
| --- | --- | --- |
| an overtaken rewrite | Its successor writes after the other save, and mostly takes either outcome. Writing before it was no longer tried on new, linked or large files. Nothing checked the winner's time, inode or mode. | `TestARewriteThatWroteBeforeALockedOneFailsAndLeavesItAlone`, and a case for the mode, which now fails with the writes. The mount was right. |
| `rewrite-replaces-that-of-a-holders-child` | Any failure of the writer passed. | It must be `EIO`. |
| a user grows the tree | It now blocks the page file, so it no longer tries a healthy node. | `TestATreeThatOutgrowsANodesMemoryStaysWithinIt` |

The last first demanded that no update be refused, as the documents then said. It failed three times of three: with 32 MiB for the tree, a burst got "no space left" after 10 to 14 MB.
A flush begins only at a checkpoint, about every 2 s. The test now tries again, and demands that the refusals end. The documents give the limit.
It would be better to make such an update wait. That is not built, and we do not know whether a burst can reach the limit of a real budget.

The other changed tests demand as much of the data. One behaviour is weaker: once `fsync` has reported an overtaken rewrite, a further write lands in the other version, where it used to fail.

Promise 214 had been listed twice, once in new words, and counted as held. It keeps its old words and is broken. So is 17, for the same open bug.

## The arguments that something is inherent

| claim | verdict |
| --- | --- |
| [A rename must lose a cover that the mount does not know of](../reading-the-mount-tables-of-containers.md) | **False.** Five lines that move every renamed directory kept it, in three runs of three. That costs a second and an `EINTR`, so it is a trade-off. |
| An edit of an open file loses it, as a descriptor keeps its version | It follows from that promise, as the entry says. |
| [No `close` of an overtaken rewrite can succeed](../an-overtaken-rewrite-fails.md) | It stands while a write makes no round trip, which is a choice. It does not excuse `rewrite-fails-for-a-strangers-lock`, where neither writer has a lock and either version would do. |
| [An unattended job can succeed on a fork](../two-kinds-of-token.md) | It stands. Its inputs are the same as when nobody else is at work. |
| Nodes cannot withhold later epochs from a job | It stands for an unattended job, which must replay them. A countersigned one waits for colleagues anyway, and could wait for their vouches. Not tried. |
| [A device needs a value for each epoch, or each busy colleague](../what-a-large-team-costs-a-reply.md) | Counting shows that the cost must grow. It shows a bit for each, and not today's bytes. |

[Checking only each signer's last signature](../a-policy-of-25000.md) holds in its model. That assumes that a signature covers all earlier bodies, and that an honest signer signs only on a chain that it has accepted. It has no revocations or charters.

## Not tried

No recorder drives quotas, purging, `--delete`, named listeners or the build caches.
Jobs meet hostile servers only in tests and scenarios.
