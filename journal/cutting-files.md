# Where files are cut

A gear hash has since [replaced the chunker](the-cost-of-bulk.md). The sizes stand.

One client should move a large file at 300 MB/s. Hashing and encrypting leaves spread over all
cores, but finding the cuts is one loop, and it shares a goroutine with reading the input.
`go test ./internal/device/content -bench Write` showed that this loop was the limit.

The chunker skips the first `minLeaf` bytes of each leaf and runs its rolling hash over the rest.
Both settings below give leaves of 1 MB on average. "Sent again" is what 100 KB inserted at a
random place in a 48 MB file adds to the store, in two runs of 40 trials. One shared 32-core machine.

| least leaf | cut comes after | write, no network | sent again, mean | worst |
| --- | --- | --- | --- | --- |
| 512 KiB | 512 KiB more | 462, 498 MB/s | 1.9, 1.8 MB | 4.3 MB |
| 768 KiB | 256 KiB more | 865, 942 MB/s | 2.3, 2.7 MB | 10.5 MB |

We took the second. The first, where we began, leaves too little room above 300 MB/s once the same
goroutine also reads a disk. The price is that the cuts take longer to fall back into step after an edit.

The chunker has a trap: it takes `io.ErrUnexpectedEOF` from its input for the end of the file, so a
truncated gzip stream would have been saved as whole. `strictReader` hides that error from it, and
`TestFailuresAreReported` holds it there.

End to end, with `forkguard put` and `get` of 2 GiB of random bytes against three nodes on the same
busy machine, three runs gave 526 to 571 MB/s up and 1,109 to 1,361 MB/s down, with the client at
115 to 153 MB of resident memory. An earlier run, when the machine was busier, gave 300 and 590 MB/s.
