# One list of promises

There were two lists: 1 to 240, which the journal cites, and A1 to A179 with B1 to B136, which were drawn up independently at c5aac43 and which scenarios cite.
A third page had results for the first list alone, and called some promises "held" or "limited" that open bugs contradict. They are now [one list](../../internal/lab/promises/LIST.md).

Renumbering would have broken every citation. So rows that said the same share one row with all their numbers, and a clause that only one had has a row of its own.
The merging and the matching of tests are model-labelled, and go by wording and names. A script checked that all 555 numbers are there, that each named test exists,
and that each test that is expected to fail is named. Nothing was run for the list.

## The contradictions

The second list ended each part with places where the documents promised less than the requirements, or disagreed. The requirements stand.

| part, item | subject | how it ended |
| --- | --- | --- |
| A 1, B 2 | one exchange shows a fork | 60 is broken. |
| A 2, B 1 | servers and two users fake a state | 4, 56, 57, 59 and 61 are limited. |
| A 3 | a user is a device | 5 and 6 are limited. |
| A 4 | what was seen can be forgotten | 57, 59 and 192 are limited. |
| A 5 | success before the save | 1 is limited, and 232 is broken. |
| A 6 | an old disk answers | 24 and 25 are broken. |
| A 7 | writers wait | 19 is limited. |
| A 8, B 4 | waits and size | 21 and 240 stand, and are not shown to hold. |
| B 3 | a second crash | 27 is limited. |
| A 9 | who sets a rule | Administrators. The tutorial is corrected. |
| A 10 | pins | Jobs have none, as the threat model now says in both places. 192 is limited. |
| A 11 | who gets the alarm | The manual and `Gossip` name the exceptions. 82 is broken. |
| A 12 | floors | A stale or refused note sets none. The threat model is corrected, and 65 is limited. |
| A 13, 17 | what an alarm proves; symlinks | The package's comments are corrected. |
| A 14, B 6 | alarms with honest servers | The page on alarms names the exceptions. 80 is broken. Fast clocks (109) and a block that all nodes lost (B23) are reported as tampering. |
| A 15, B 5 | purging | `purge` now spares a version that returns after its plan. A stolen key can still purge anything, so B99 is limited. |
| A 16 | statuses | The protocol had been corrected. |
| A 18 | rows 50, 123, 152, 214 | The first three now have the manual's stronger promise. 214 stands, and is not kept. |
| B 7 | "not saved" | Both are right: 13 is for honest servers, and hostile ones need a fork. |
| B 8 | snapshots and scratch contents | The page on testing is corrected. 106 is limited. |
| B 9, 16 | memory; rows 109, 111, 179 | They stand, and are limited. |
| B 10 | `/readyz` | It does not wait for epochs that all nodes have lost, and a node that fails it may still serve. Its alert no longer says otherwise. |
| B 11 | who can resume | The page on history had lost its restriction. |
| B 12 | spot checks | The page on attacks now says when they are certain. |
| B 13 | a later backup | It fetches the ledger anew, and only the new blocks of cold history, as the manual says. |
| B 14 | sizes | The 30 bytes had gone. 185 bytes is a file's size in the tree, and 500 the share that keeps it cached. Three times 670 bytes against 2.4 KB is not settled, and needs a measurement. |
| B 15 | what was run | The page on testing now leaves room for the benchmarks. |

## The runs behind the earlier results

The results up to c5aac43 rested on runs of several ages:

- **With tokens**: [the runs below](#the-last-runs), and at f06cdb4c the Go tests in the rows from 215 on. Those were matched to their promises by name. Their scenarios were left to CI.
- **Before tokens** ([that check](checking-the-promises-with-pins.md)): the other profiles but `power`, at 91079636 or later, and at 4fdef4f9 the Go tests in rows 192 to 214. `RESULTS.md` had those runs at a763ddef.
- **Before pins** ([those runs](checking-the-promises-after-the-redesigns.md)): at 42b3166 or later, the tests in rows 161 to 191, and in 10, 17, 25, 27, 31, 32, 34, 36, 39, 60, 80, 82, 83, 85, 94, 97, 113, 122, 131, 132, 137, 139, 140, 142, 143, 144, 149, 150, 154, 155. Those were matched to their promises by name, and not read.
- **Older**: `power` and [the campaign](the-campaigns-runs.md#what-was-run), as far as these rows rest on them, are of commit e1a6f26. "By hand" is one trial with real processes, at or before that commit.
  The other rows' tests were read at commit 07f4dc4, or when their last bug was fixed. CI runs them, and they were not run again for those results.

### The last runs

Each was made once, on a share of 32 cores. The load average is the whole machine's, at its start and end. "First" is the recorder as it was first written, at commit 17496af, and "ours" is [the present one](../../internal/lab/promises/README.md).
Faults lasted two minutes, and one on mounts. In that time `hostile` makes about half of its attacks. No run recorded a wrong answer or a loss. [The journal](checking-the-promises-with-tokens.md) has what was found in other ways.

| failed | seed | commit | load | rule, and cause |
| --- | --- | --- | --- | --- |
| ours: mounts | 9202 | 72c88faa | 79, 44 | Patience: 7 of 23,735 calls, all overtaken rewrites, got `EIO` (17, 214). |
| first: mounts | 9208 | 72c88faa | 79, 50 | Patience: 9 of 28,040 calls failed in the same way. Another 156 got `EIO` while their mount logged a lost lock. Promise 165 demands that, and this recorder is older. |

| held | seed | commit | load |
| --- | --- | --- | --- |
| first: `five` | 9201 | 72c88faa | 79, 45 |
| first: `hostile` | 9203 | 72c88faa | 45, 116 |
| first: `wiped` | 9207 | 72c88faa | 41, 49 |
| ours: `cold` | 9205 | 72c88faa | 116, 41 |
| ours: `jobs` | 9204 | 72c88faa | 44, 62 |
| ours: `paged` | 9206 | 72c88faa | 62, 79 |
