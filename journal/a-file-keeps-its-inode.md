# A file keeps its inode, and `open` reads for itself

**The problem.** Each version of a file was a new inode. So the kernel detached whatever was mounted on its name, and a write to a private file that was bound there went to everybody.
Freshness rested on the lookup before an `open`, and the mount [remembered each thread's last lookup](a-bind-mounted-file-was-stale-for-ever.md) to guess whether there had been one.

**The design.** A node that no descriptor needs moves to the new version. `open`, `truncate` and a `stat` of a file that is not open each make a read, whatever came before. The kernel keeps no attributes.
Without a lease that is one more round trip for each. With one, it is one more request from the kernel for a `stat`.

## An open that finds an old version in use

The kernel has one size and one set of pages for an inode, and an answer to `open` cannot name another.

| option | verdict |
| --- | --- |
| move the other descriptors, as before | a reader gets parts of two versions |
| serve the new descriptor from the new version, past the pages | `fstat` and `mmap` name no descriptor, so they would show it the old one |
| open the old version | right after a lookup, wrong through a bind mount, and the two look the same |
| `ESTALE` | chosen. With a name, the kernel looks it up again and gets a second inode. With none, the call fails until the old descriptor is closed |

The kernel tries only twice, and on a file that keeps changing another program can open the second inode first. So for a while after a refusal each lookup gets a node of its own.
That state was first kept with the file's nodes, and ended a second after the refusal. One of four runs with six readers then still failed an `open`. It is now kept by ID, and lasts while the file keeps changing: none of 120 did.
Two more failed later on a machine with eight times as much work as cores. We guess that a stall outlasted the second, and have made it five. An `open` that stalls for longer can still fail.

The kernel reports a last `close` only after that has returned. A lookup or an `open` waits up to 0.1 s for that news, if it would decide the matter.

## A size that is too large

We believed that the first short read lowers the kernel's size. It does, but the kernel then ignores every other that was under way, and pads those with zeros. Read-ahead alone makes several.
A test that read at four offsets got zeros in every run, also after a lock. An answer to a lookup lowers the size too, unless another answer or a notice overtakes it.

- A reader that opens while the size is in doubt bypasses the pages. That is exact for `read`. With it alone, 1 of 40 runs with six readers of a changing file still got zeros; half of their reads were by `sendfile`.
- Reads of pages past the end wait until no lower one has been under way for 25 ms, and opens send their notices one at a time. Then none of 80 did.

A tester showed that a write beside such a read still left zeros, every time. Writes now wait for it, and it fails with `EIO` if one came too close.
This is not exact: a thread that stalls for longer, or a write beside the read of the last page, can still leave zeros. Having the kernel ask for the size before each `read` would cost a request each time, and not help `sendfile`.

## Attributes

The kernel ignores an answer's attributes if it has taken in others since it asked. With no timeout, `stat` asks again and shows that answer. But `chmod` and `unlink` go by what the kernel has.
So once another machine has changed an entry's owner or mode, the mount checks those calls too. Checking always would have refused programs with `CAP_FOWNER`, of which a request says nothing.

## Two patches that needed to see the caller

- **Under `--stale`, a miss is now confirmed by a fresh read,** since it may be a writer's. That costs a compiler's search a round trip for each miss where no lease serves.
  The kernel's own refusals for a type or a mode stay: closing those would take a fresh read for every lookup, which is the default mode.
- **The name of a lost `mkdir` gives `EIO` to every call** until the loss is reported. Before, it could be made again at once, and most calls below it said `ENOENT`.

## Inode numbers

A protected directory's files have a range of their own, because outsiders can give their entries any ID. A number that outlived the protection would have to be stored in each entry, or depend on where the file is.
Neither was built. A node keeps the number that it has shown, so a program that has the file in use sees no change. Numbers cannot fit 32 bits either: an ID has 64, and none is free.
