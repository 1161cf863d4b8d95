# Testing a walker's leases

Date: 2027-01-08. Status: current.

[Leases at the first read, partial leases](../walking-a-tree-from-afar.md) and [a cache that follows its own writes](../what-a-writer-waits-for.md) could each show something old, lose a write, or hold up a save.
We looked for all three, and found one way to hold up a save.

## A first link waited for ever

Beside a reader with a partial lease, the first hard link of a new file waited for as long as that lease was renewed. In a random run that was 10 s, five times out of five, until the lease became idle.
With a reader that kept reading, we gave up after 40 s. Git puts each object into place with such a link.

Apply looks for leases at every name of a file that has several after the update, and spares no partial lease there. A node, which decides what to recall, looked for those names only if the file had several before.
That used to make no difference, since a first link's two names are the change's own paths. But a partial lease is spared at those. So the update was refused ten times a second, and nothing was recalled.

| option | |
| --- | --- |
| Spare a partial lease at the further names of an active file | Git would recall fewer leases. It changes the rule that safety rests on, and was not built. |
| **Have the node make the changes for any link, as apply does** | Chosen. With two mounts, `ln` went from 3.3 s to 0.1 s (one run each, at a load of 90). |

The random test of partial leases had checked that what passes is harmless, but not that what is refused is recalled. One now does that too.

## What showed nothing

The load average was 45 to 120 on 32 cores.

| what | how much |
| --- | --- |
| A mount against fresh reads, to the nanosecond, after each random change by itself, a second mount or the package. Ctimes were an hour early or late | 400 trees by default, 100 with `--writeback` |
| The same through the package, with refused updates, batches and a new client on the same home for each tree | over 900 trees |
| Three mounts on three nodes: a rename or `chmod` above the lease, a write through an outside link, `restore`, new readers, protection, refused commands, a removal that timed out, a paused reader, a killed or cut-off leader | 16 cases, each once in a quiet tree and twice beside a writer. A save waited at most 2.3 s, for the paused reader |
| Three mounts that append, count under a lock and race for names, with `chmod`, `utime` and links in between | 180 of each, by default and with one mount in the modes for builds |
| In those modes, a directory renamed by another mount or a command while the kernel keeps its name and a new file is open in it | 12 times |

Once two mounts differed in a new directory's time: the script let its writer create a file there between the two listings. With a wait for that file, six runs agreed.
No machine's clock was really wrong, and no server lied.

**Our first random tests were weak.** Most random changes recall a partial lease, and the reader then goes without one. With the check of what such a lease covers taken out, 20 trees could all pass.
Three in four changes now avoid covered entries, and the first tree fails. Only 300 of the trees above were of that kind.
A device that makes its own updates on a partial lease's old cache, instead of dropping it, is caught only at the 97th tree, beyond the default of 20 (`-walk-seeds`).

`TestOneHashRevalidatesATree` now has another user make its tree. It still fails, five times out of five, if a new view drops the listings.
