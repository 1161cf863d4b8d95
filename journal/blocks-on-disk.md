# Blocks on disk: pack files, not Pebble

A node may hold 7 million blocks, mostly of a few KB, in about 300 MB of memory. It must open in seconds,
sync on the path of every save, and outlive flipped bits. Names are hashes, so keys arrive in random order,
which is the worst case for a log-structured merge tree, and nothing ever needs them sorted.

Three stores were compared (commit f5b63b8 has them all):

    go test ./internal/server/blocks/pack -run - -bench Engines -benchtime 200000x

32 writers sync 200,000 blocks of 100 B to 13 KB, with one in 500 of 1 MB: about 1 GB. Then one reader gets
blocks at random and checks their hashes. One run, on a shared 32-core machine.

| | bytes written per byte put | puts a second | CPU per put | put p50, p99 | get |
| --- | --- | --- | --- | --- | --- |
| pack files, index in memory | 1.01 | 29,000 | 54 µs | 0.76, 6.1 ms | 11 µs |
| Pebble | 3.59 | 25,700 | 108 µs | 0.84, 5.2 ms | 42 µs |
| Pebble with value separation | 2.05 | 21,900 | 96 µs | 1.01, 7.2 ms | 35 µs |

The waits are alike: all three are bound by the same sync. Packs won on bytes written, CPU and reads, and
on a point that the table does not show: with immutable records that check themselves, damage costs one
record, and there is no state in which the store cannot be opened.

Packs with the index in Pebble were not built. It would save memory, but 20-byte entries already fit:
`-bench Open -benchtime 7000000x` gave 168 MB of live heap and 2.2 s to open, from the kernel's cache.
Go's collector lets the heap grow to twice what is live unless it is given a limit. Past some tens of
millions of blocks a node, the index should go to disk.

An entry holds 80 bits of a seeded hash of the name, not the name. A chance collision costs one copy of one
block on one node until its next start, and never a wrong read.
