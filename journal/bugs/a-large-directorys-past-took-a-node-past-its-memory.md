# A large directory's past took a node past its memory

Status: the count and the removed directory have a fix. The first read after a lone import is better, and still open.

**How it showed.** An independent test of the limits gave nodes 256 MiB, and one directory 600,000 files or more. The leader's own count passed that budget, and so did a `stat` of a file that had been removed with its directory, and the first read after a lone import.

**Causes and fixes** (`ledger/archive`, `ledger/contents`).

- A walk kept all of a directory's trie. It now takes 1,024 leaves at a time, and the pages that it needs are cached.
- A directory was judged huge only by its later size, and its undo log was held in memory. That now goes to a scratch file. The `stat` took 2.2 s, and the node held 181 MiB.
- A replayed state kept 48 leaves beside each change, and 200,000 changes whatever the budget. Parts now open two levels at a time, what stays open counts as work, and the limits follow the budget.
- Sixty-four old versions of the tree stayed open, each with its arena: 96 MB after the import. Large ones now get less grace (`triestore`).

**The first read after an import**, on four cores of a shared machine, one run each:

| program | time | peak |
| --- | ---: | ---: |
| `250a4590` | 39 s | 520 MiB |
| only a lower limit on a state's changes | over 300 s | not seen |
| with parts that open by levels, and are packed side by side in a scratch file | 118 s | 362 MiB |

The lower limit alone failed because each part is spread over a page of every layer, and was now read again and again. The smaller grace came after these runs, and took the import's own peak from 225 to 201 MiB.
The read has not been measured with it: both tries ran at the lowest priority under a load of 300, where one was cut off and the other ended with "no answer".

**Tests.** `TestThePastOfARemovedDirectoryIsNotHeldInMemory`, `TestAReplayInALargeDirectoryKeepsLittleBesideItsChanges`, `TestLargeVersionsGetLessGrace`, and the scenario `reading-the-past-of-a-removed-directory-takes-a-node-past-its-memory`.
`first-read-after-a-lone-import-takes-a-node-past-its-memory` is still expected to fail. `the-leaders-own-count-of-a-large-directory-takes-it-past-its-memory` has not been run with the fix.

**Cost.** On a small node a long replay in one large directory takes about three times as long, since the directory is hashed anew each time that its state is dropped. An outline still takes about 16 bytes for each entry.
