# One decision for unsaved writes

Date: 2027-01-10.

**The problem.** When another machine had saved first, one function merged the unsaved writes, a second chose whether a save should replace instead, and three more predicted those for `open` and `stat`. Each had its own conditions. A review counted about 70 of 692 bugs in this area, and found that a failed read of the history counted as "not appended".

| option | verdict |
| --- | --- |
| Gather every fact, then decide | Simplest, but up to twelve reads of contents or history for each lost race, where an append needs none. Not built. |
| Pass the decision an interface that reads | It hides I/O and errors in the function again, and a test cannot enumerate it. Not built. |
| **A pure function that returns an action or the next question** | Chosen. |

`conflict.Decide` takes the facts that cost nothing and the answers so far. Its caller answers one question at a time, and an error ends the call with no action. `open` and `stat` are derived from the save's action. The test walks every combination of facts and every path of answers, in well under a second, and checks 16 rules on each.

**What deriving them changed.**

- `open` showed a rewrite alone if it was known to follow the newer version, though the save then kept that version's appends. It now fails with `ESTALE`, as the specification says.
- `open` now shows a larger size beside an append that came under a lock.
- `stat` gives the size that the save would leave, or the other version's if the save would fail. It costs the same reads as that decision.
- A save that loses a race reads the newest version once, and not twice.

**What it did not fix.** Two of the three losses at the limits lay in the facts, and not in the decision: [a count that wrapped](bugs/an-edit-erased-an-append-of-4-gib.md) and [a list that forgot](bugs/a-write-at-a-forgotten-end-overwrote-an-append.md). We had also hoped to close three refusals. Two come from the kernel, which has one size and one set of pages for an inode. The third is two rewrites at once, where the facts cannot tell a stranger's lock from the writer's own, or a shell's empty save from a finished file.

Four callers still only ask whether a file has grown, to move an open descriptor along. On a failure they leave it where it is, which is always allowed.
