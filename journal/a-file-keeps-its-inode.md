# A file keeps its inode, and `open` reads for itself

**The problem.** Each version of a file was a new inode. So the kernel detached whatever was mounted on its name, and a write to a private file that was bound there went to everybody.
Freshness rested on the lookup before an `open`, and the mount [remembered each thread's last lookup](bugs/a-bind-mounted-file-was-stale-for-ever.md) to guess whether there had been one.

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
Two more failed later on a machine with eight times as much work as cores. We guessed that a stall had outlasted the second, and made it five. It [now goes by the thread](a-second-try-goes-by-its-thread.md).

The kernel reports a last `close` only after that has returned. A lookup or an `open` waits up to 0.1 s for that news, if it would decide the matter.

## A size that is too large

We believed that the first short read lowers the kernel's size. It does, but the kernel then ignores every other that was under way, and pads those with zeros. Read-ahead alone makes several.
A test that read at four offsets got zeros in every run, also after a lock. An answer to a lookup lowers the size too, unless another answer or a notice overtakes it.

| option | verdict |
| --- | --- |
| a reader that opens while the size is in doubt bypasses the pages | built, and removed. Exact for `read`, but 1 of 40 runs with six readers still got zeros; half of their reads were by `sendfile` |
| reads past the end wait until no lower one has been under way for 25 ms, and writes wait for them | built, and removed. None of 80 such runs got zeros, but a write beside the read of the last page left some in 3 of 3 |
| `auto_inval_data` | not built. It costs a request for each `read`, does not help `sendfile`, and a write displaces that answer too |
| `statx` on the file, until the kernel shows the size | not built. A busy writer can displace every answer, and an append that took the old size for its offset raises it again afterwards |
| `chown(-1, -1)` on the file | chosen |

For a change of attributes the kernel locks the inode, so no write is under way, and it takes the size in the answer whatever has overtaken that. As an experiment we sent a notice before each such answer, and the tests still passed.
A lock, or an `open` for reading, of a node that has shrunk returns only after that call (`shrink.go`).

- **The node may have no name,** or its name may lead to a newer one. So the call goes to a name in the root that is too long for any entry, and spells the node's number. Only the mount's own thread gets an answer for it.
- **A killed mount [would wait for its own call](bugs/a-killed-mount-waited-for-its-own-stat.md).** That thread has its own table of descriptors, without `/dev/fuse` (`kernel/caller.go`). So the connection ends with the other threads, and no shell is needed.
  It keeps the descriptors of Go's poller, which the runtime uses from any thread. There is one such thread, so a write that stalls on one shrunk file delays the locks and opens of other shrunk files.
- **A short read of pages waits for the call for up to a second, and then fails with `EIO`,** as the kernel may need that page to cut it. This can meet a thread that reads the end while another's lock or save moves the descriptor.
- **A save, or a request for the size, that moves a reader waits as long,** since the kernel may have locked the inode for it. So a seek to the end of a followed log should take a second when it finds that truncated.
  The first version forgot such logs, and their reader got `EIO` (`TestADescriptorFollowsALogThatIsTruncated`).
- **The call needs the mount's folder.** If that was covered, moved or detached, the lock or the `open` fails with `ESTALE`, and the next lookup gets a new inode.

A wrong guess: a new test, whose thread writes from before the lock, once read the old length, and we suspected the kernel. There were no zeros in it. Another test's child had closed a copy of the descriptor, which saved the unlocked write with its whole version.
Starting children in a loop showed that at once.

## Attributes

The kernel ignores an answer's attributes if it has taken in others since it asked. With no timeout, `stat` asks again and shows that answer. But `chmod` and `unlink` go by what the kernel has.
So once another machine has changed an entry's owner or mode, the mount checks those calls too. Checking always would have refused programs with `CAP_FOWNER`, of which a request says nothing.

## Two patches that needed to see the caller

- **Under `--stale`, a miss is now confirmed by a fresh read,** since it may be a writer's. That costs a compiler's search a round trip for each miss where no lease serves.
  The kernel's own refusals for a type or a mode stay: closing those would take a fresh read for every lookup, which is the default mode.
- **The name of a lost `mkdir` gives `EIO` to every call** until the loss is reported. Before, it could be made again at once, and most calls below it said `ENOENT`.

## Inode numbers

A protected directory's files have a range of their own, because outsiders can give their entries any ID. A number that outlived the protection would have to be stored in each entry, or depend on where the file is.
The first was [built later](inode-numbers-outlast-a-protection.md). A node keeps the number that it has shown, so a program that has the file in use sees no change. Numbers cannot fit 32 bits either: an ID has 64, and none is free.
