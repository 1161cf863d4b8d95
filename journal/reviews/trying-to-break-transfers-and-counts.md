# Trying to break transfers and counts

Date: 2027-01-08. Status: current.

[Transfers](../transfers-distrust-the-local-disk.md) and [counting before a removal](../counting-blocks.md) were tried again with the real program, on one busy machine.

## Found

| what happened | cause |
| --- | --- |
| A node that was undrained while `node remove` counted was removed all the same | The last amendment did not ask whether the node still drained. |
| `retention 60000mins` set one minute, and `1m12h` half a day | "min" was replaced by "m", which made milliseconds of "mins". Periods now have a grammar, with units from large to small. |
| `approve` exited with 0 and left somebody out, if a line of its file had lost its first characters | Prose is passed over since whole mails are read. A line of bare payload that belongs to no request or invitation is now refused. |
| `compare` of one's own note said only "consistent" | It is true, and a copy of a home needs that verdict, so the exit code stays. It now says whose note that is. |
| A folder with files named `key` and `data`, such as a test vector, was refused as a node's | A node's `data` is a folder. |
| `node remove` printed `\n`, and an error of `node backup` would have | Newlines in errors are escaped, so advice cannot be part of an error's text. |

## A live log

Accepting a file whose start reads the same twice had been rejected, rightly: if the length comes from `stat`, a database can rewrite a page and grow before the reader gets there.
The fault was in where the length came from. If the first pass goes on until a read finds the end, every byte was read before that moment, and a second pass reads each after it.
If they agree, the file held just those bytes then, whatever kind of file it is. The first pass is local, since an upload might never catch up with a writer.

That would also accept a file in the middle of being copied. So it is the last resort, for a file that was longer at each of three openings, and `put` says how many bytes it took.
The cost is two readings in vain for each such file. Redirected input cannot be read again by a command that another process runs, and must still hold still.

## Keys with no label

| option | |
| --- | --- |
| put a label in the files | Misses every key that exists, and changes two stored formats. |
| refuse any file of 64 hex digits | Refuses checksums. |
| **derive the public key, and look for it among the nodes** | Exact, but misses a node that this file system has never had. |
| compare with the sealed key in this device's home | Misses other devices', and its own from before a change of passphrase. |
| **an age file with a passphrase and 89 bytes of contents** | Finds them all. Another secret of that length is refused too, in words. |

## Not found

- A put of 300 MB that stalled before its update while three nodes of seven were removed. With the nodes up it was saved whole. With them dead it failed as "not saved", and could be repeated.
- Counts in a loop, beside saves and a retention of 2 s, while nodes were killed, emptied, paused and removed: none told of a loss. After three disks were emptied at once, the count named just the files that `check` did.
- Three dead nodes of eight held the only copies of 11 blocks of a snapshot. The removal was refused while the other five restarted in turn, and again with the node back on an empty disk.
  With the old disks back, all three were removed side by side, and the snapshot was whole.
- With MinIO paused, a removal was refused and `cluster lost` gave no count. Both dead nodes were removed once it went on, and nothing was lost.
- With MinIO: a dead node removed straight after a save lost nothing. Ten deleted objects came back from the nodes' caches. Without the caches they were counted as lost, and the removal was refused.
  Three objects that were overwritten with nothing counted as whole, since a count goes by the listing. `check` found them.
- Mail that was quoted-printable, quoted twice, in a code fence, or had no-break spaces was read. Raw HTML, hyphens replaced by U+2011, and words after a request on its line are refused in words.
- Somebody who is taken out of a reading group could not write, whether the writers named her, another of her groups, or everyone.
- A full disk, a path of 6,000 bytes, slow pipes and FIFOs each cost only their own entry, or nothing.
