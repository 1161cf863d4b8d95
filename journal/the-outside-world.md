# Where the code and the outside world disagreed

A reading of the code against the documents and sources of what it runs on (resolvers, S3 stores, minio-go, Linux) found the mismatches below.
Times are from a busy 32-core machine.

## A silent name server

Each dial looked its name up within its own limit: 1 s for Raft, 2 s for the mesh, at most 4 s for clients. A resolver asks the second server after 5 s.
So with the first one silent, `curl` took 5 s, `ls` failed after 30 s, and a restarted node had not rejoined after 45 s.

Longer dial limits would have slowed every failover. A resolver of our own would ignore the machine's settings. Instead `sys/dial` lets a lookup outlive its dial,
and keeps the last good addresses. Keys are pinned, so a stale address can only fail. Raft, the mesh and the block pool dial again anyway, and needed no change.
A command does not: it turns to the next node, whose name takes another 5 s, and with 40 nodes would not come back in time. So its dial waits for the lookup, and starts its limit anew.

## A late delete in S3

minio-go repeated a delete after a 504, the second try succeeded, the sweep dropped its copy in the trash, and the first try landed after the block had been saved again.

Sending the delete once looked like enough, since a failed sweep leaves its copy. It was not: the next sweep restores the block, deletes it again, and on success removes
the copy, which had the same key. So each delete now has a key of its own, and one that was left behind stays for a day. A full bucket's copy is on the node's disk,
and was dropped as soon as the block was back; it now goes to the bucket's trash too. A conditional delete would be simpler, but an object's ETag is the same when the same block is saved again.
What is left: a delete that is over a day late, and a gateway that repeats one by itself. Keeping every copy for a day would cover the second, and delay all freeing by that day.

## A slow link, and throttling

A request was cancelled unless some request had ended within 5 s. Of 16 blocks of 4 MiB at once, all failed at 40 Mbit/s.
The plan was to count bytes as progress. But bytes that were handed to the kernel say nothing: a socket's buffers take megabytes whether the store is slow or frozen.
So after a second of silence the node sends a HEAD on a connection of its own. A store behind a slow link answers that, and a dead one is still noticed after 5 s.
All 16 now arrive, in 13 s. The price: a store that answers reads and hangs on writes holds an upload for 10 s, or up to a minute for a large one, where it was 5 s.
The node's own limit of 10 s on an upload had the same fault, and now grows with the size.

`SlowDown` was tried three times in 0.4 s, and then reported as an outage. It now counts as an answer, and is repeated with a back-off. A bare 503 is repeated too, but is no answer, since a gateway with no store behind it says the same.

## Versioning

Deleting each version would defeat an owner who turned versioning on as a guard against deletes. Refusing to start would turn a setting that costs only space into an outage at the next restart.
So the manual gives the lifecycle rule, and a sweep warns if there is none.

## A failed sync

Linux marks pages clean when their write fails. A node that was restarted read its last pack from the cache, synced nothing, and counted the copies.
A pack without a table is now written again before the sync: normally two files of up to 68 MB, and only after a crash. Dropping the pages from the cache first would cost no writes, but that is only advice to the kernel.

## Memory

Only `/sys/fs/cgroup/memory.max` was read, the tree and the index could take seven eighths of it, and garbage had 512 to 768 MB besides.

| cap | load | most held by a node | |
| --- | --- | ---: | --- |
| 512 MiB | 20,000 files | 923 MiB | before |
| 512 MiB | 20,000 files | 234 MiB | one budget, with 7/16 for buffers and garbage |
| 256 MiB | until the tree is full | 307 MiB | the same |
| 256 MiB | until the tree is full | 201 MiB | 160 MiB and 3/8 for those |
| 512 MiB | until the tree is full | 432 MiB | the same |
| 1,024 MiB | until the tree is full | 810 MiB | the same |

Plain proportions were a wrong guess, since buffers cannot shrink below their largest message. Only filling the tree showed that.
The cap was a file in a private mount namespace, so no kernel enforced it. The parts were not measured one by one.
The tree's share falls below 24 GiB, from three quarters to about a half, and to less under 2 GiB, since buffers and garbage had had no share at all.

## The key exchange

Connections offered only X25519, which turned off Go's default of X25519 with ML-KEM-768. Contents are encrypted end to end, but the grants that hold their keys are wrapped with X25519,
and cross these connections, so a recording could be opened later by a quantum computer.

| `BenchmarkHandshake`, both sides, median of three | CPU | bytes |
| --- | ---: | ---: |
| X25519 | 0.40 ms | 1,257 |
| with ML-KEM-768 | 0.69 ms | 3,567 |

It costs no further round trip, and nothing after the handshake, so it is on. It does not protect against the servers, which store the grants.
