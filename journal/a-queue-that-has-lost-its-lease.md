# A queue that has lost its lease

Date: 2027-01-10.

**The problem.** An independent test found seven bugs in what `--writeback` did after a lost lease. Two lost confirmed data. Each came from a special rule: the overlay went on answering, new changes were checked against it, a write was encrypted anew, and an append had a save of its own.

**The rule.** Once the lease of a queued change has ended, the queue is unsettled until that change has left. Nothing new is deferred, and nothing is answered from the overlay. If the lease was lost, each change is saved only if what it was made on is unchanged. An append goes the way of any other, through package `turns`.

A recalled lease counts as ended too. The mount cannot know in time whether it will drain before that lapses. Paths that the overlay knows nothing of do not wait, or a full home would fail every read.

**Deferred appends move**, so nothing may rely on their offsets.

| option | verdict |
| --- | --- |
| Never defer an append | Simple, but every `>>` of a build would wait for an update. |
| Wait in `read` | Pages and sizes are in the kernel by then, and an edit or a truncation relies on offsets too. |
| **Defer only while the file is open for nothing else, and have other opens wait** | Chosen. |

**A connected holder must drain in time.** We first meant nodes to renew a recalled lease while updates under it arrive. But a hostile holder could then keep others waiting beyond the promised two seconds, so the protocol stays. The queue is kept short instead:

- It holds only what the fastest of the last four updates says can be saved in half a term: 512 changes up to 333 ms, 256 up to 500 ms, and none beyond.
- Nothing is deferred while an update of a protected directory is under way, as that may wait seconds for its turn.
- The batch is halved after a refusal and doubled after a success, so a run of refusals costs one update each. It used to start again from 256.
- After a quota's first refusal, one read tells which later changes have no room. For 40 files the test demands at most 12 updates.

A holder can still lose its lease if its link or its disk stalls for a term, or if refusals for other reasons are many and scattered. The rule above then applies.

**The recorder** had missed all of this. Its appends were synced at once, its followers ran on no `--writeback` mount, other programs' locks mostly kept changes from being deferred, and no mount was ever cut off. The workload `lapses` has two mounts of its own. Against 250a4590, 3 of its first 7 rounds failed: a stale `stat`, a follower that read what later moved, and a truncation that was confirmed and not made. It did not show the erased append, which needs a new lease within a few milliseconds.

We first kept the faults going until every rule had enough to judge. On three starved cores no `git push` outlasted the pause between two faults, and a run took over 400 s. Faults now go on for at most 40 s more, and the work then continues without them.

## What it cost

An independent test timed 40 rounds of work that mixes appends with other use of a file, with `--writeback` 30 ms from the servers, on a shared machine. Each such append now waits for its update. It found git, tar and SQLite unchanged on loopback.

| seconds | 250a4590 | after |
| --- | ---: | ---: |
| an append beside an open reader, and a `mkdir` | 0.29 | 5.6 |
| a write, an append, `cat` and `rm` | 0.45 | 4.2 |
| `grep`, and else `echo >>` | 0.31 | 2.2 |
| an append through `fopen`'s `a+` | 0.24 | 1.8 |

We made one run each of `SYSTEMS="default writeback" PARTS="untar clone sqlite" bench/mount.sh`, with a tree of 141 files. It covers this change, [the rule for locks](a-lock-waits-for-its-updates.md) and [the one decision](one-decision-for-unsaved-writes.md). The machine was shared, at a load average of 365 on 32 cores, and both programs ran at once at the lowest priority. So the times, which differ up to threefold in both directions, say nothing. The round trips are within 7% of each other, but for one row that fell. A large tree was not measured.

| round trips (seconds) | 250a4590 | after |
| --- | ---: | ---: |
| untar | 464 (10.5) | 468 (12.3) |
| the same, `--writeback` | 141 (4.8) | 151 (10.5) |
| `git clone` | 457 (9.8) | 467 (23.9) |
| the same, `--writeback` | 217 (14.4) | 167 (4.7) |
| 200 commits of SQLite | 1,035 (37.2) | 1,022 (31.6) |
| the same, `--writeback` | 1,187 (28.9) | 1,235 (35.0) |
