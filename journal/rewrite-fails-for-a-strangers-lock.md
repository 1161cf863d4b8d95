# A rewrite failed for a stranger's lock

Date: 2027-01-09. Status: fixed, but for writes after a lock is lost.

**How it showed.** Both recorders of mounts broke their rule "patience". Of two rewrites that overlapped, the later `close` failed with `EIO`, though neither program had a lock.

**Causes.** There were two.

1. A mount fences each update with all of its locks, and `--writeback` with its lease. The history could not tell that from a holder's own save, which [a rewrite must not replace](an-overtaken-rewrite-fails.md).
2. A shell's `> file` saves the empty file before it writes. Its text then counted as a write at the end, which may be an append, and so replaces nothing.

**Fix.** The saving mount knows whether the writer holds a lock or descends from a holder. For a command such as `put` it now learns the process too. If neither holds, the update has a flag, `Incidental`, which apply ignores.
Against such a save a whole rewrite wins, as the last to close. A write at the start of an empty file, through a descriptor that was opened with `O_TRUNC`, is a rewrite.

A bystander may work for a holder, unknown to the mount. Its late `close` must not replace the next holder's work. So an unlock that leaves such a rewrite unsaved first reads the history's size.
A fenced save after that came after all of the rewrite's writes. The rewrite then loses as a whole, as it would on a disk, and a further write through its descriptor fails.
A lock that is lost dates the writes too, if it was still held at the last: the mount asks whether the state had that lock when the other saved. At first all such rewrites failed, which two of three recorded runs met.
One still fails if it is written between the loss and the holder's letting go.
Winning would let a worker of the old holder replace the next one's work, and losing would drop in silence bytes that may have come last. `rewrite-fails-for-a-strangers-lost-lock` is expected to fail.

| rejected | why |
| --- | --- |
| Always let the overtaken rewrite lose | [It lost](an-overtaken-rewrite-fails.md) writes that came last. |
| Always let it win | Two unrelated workers under one lock would lose an update in silence. |
| Mark a holder's save in `forkguard.saves`, and ignore fences | `flock LOCK forkguard put` and programs with no mount keep no counts. |
| Take the history's size after the unlock, for nothing | A late answer can already include the next holder's save. |

**Cost.** One bit in an update, set from apply 7 on. One read at an unlock, only while a bystander's rewrite is unsaved. The bytes of a rewrite that loses are not in the history.
A rewrite under no lock now replaces that of a holder's unrelated worker, as it does any other. So does a first write with `RWF_APPEND` through a descriptor that has emptied its file.

**Tests.** `rewrite-fails-for-a-strangers-lock`, `bystanders-rewrites-win-or-lose-whole` and `TestOfTwoShellsThatRewriteAFileTheLastToCloseWins`.
