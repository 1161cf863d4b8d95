# What a resume replays

**The problem.** `resume` after a restore took nine minutes for 22 minutes of history. It is two commands, and each audited everything.

**Two causes.**

1. For each old checkpoint, a node made the policy from the genesis, and so checked every amendment's signature again. It now keeps the last four policies and up to 16 milestones, and amends the nearest.
2. Both commands replayed from the horizon, though the first had just done so, and the home may have audited nearly all of it before.

**Options for the second.**

- *Skip what the device has accepted.* After a restore that is everything, so it would be instant. But the device accepted it on vouches, and a resume exists for the case that those were false. Rejected.
- *Keep the replayer's state in the home.* One state is of no use if the backup is older than it, and many vectors are large.
- *Keep only heads* (chosen). An audit notes a head for each page of epochs, and thins them with their age. A resume finds the last that lies on the servers' history, and has a node show that state, which the head pins.
  The file `audited` has at most 1,024 heads. Without it a resume is only slower. `audit` itself never skips.

**Figures.** One node on a busy machine, once each, with 38,000 to 54,000 epochs of 90 s of saves by 300 users, and 300 more amendments.

| | node's CPU, first and second command | client's CPU | wall time |
| --- | --- | --- | --- |
| `ee36c88` | 8.2 s, 7.6 s | 5.5 s, 5.8 s | 12 s, 16 s |
| policies kept | 4.7 s, 4.2 s | 5.3 s, 5.6 s | 9 s, 11 s |
| and heads noted | 4.6 s, 0.3 s | 5.3 s, 0.4 s | 9 s, 7 s |

The first cause grows with amendments times checkpoints, so it was far larger in the long history, which was not run again. The seven seconds that are left are waits, not work, and were not looked into.

**What is left.** In a home that has never audited, the first command replays all that is kept. Nothing else can show that history to be true. `audit --follow` in that home avoids it.

**Lost epochs.** An audit [goes on past epochs that the servers say they have lost](fetching-states-and-runs.md). A resume treats one before its head like a horizon that may be forged, and refuses one after it.
