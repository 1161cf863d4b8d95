# Why the slowest 1% was ten times the median

## The problem

At the peak on one machine, a read's median was 14 ms and its p99 139. We had put that down to a machine that is
three quarters busy. Splitting a run into slices of 200 ms said otherwise: most slices had a p99 of 13 to 25 ms, and
a few had 100 to 370. A build that logged every slow call, and the end of every garbage collection, showed what
they had in common. Nearly each one held a collection, in a node or in the process that runs the clients.

## What was done

| | why |
| --- | --- |
| Start collections by hand, with Go's own goal twice as far (`heap.Headroom`) | Go starts at the last moment, and then makes every goroutine that allocates do some of the work |
| Reuse the memory of a reply, and wipe it after each use | it was 4.8 KB of a client's 17.7 KB of garbage an operation. The wiping makes a stray pointer fail in the first test |
| Decode a listing's entries one at a time; decrypt a small file in place of starting a stream for it | with other small things, 9.7 KB are left |
| Gather reads under a lock of their own, and finish all that a reply answers at once | a caller took the device's mutex four times a read, and that is held while a reply is verified |
| Keep the node's tree where the collector does not look | [holding-the-tree.md](holding-the-tree.md) |

## Figures

32 cores, 5 nodes, 1,000 users, 100,000 files, the peak for 10 s; three runs each, in turn. "After" has the first four
rows above and not the fifth.

| | 64cd3a1 | after |
| --- | --- | --- |
| read median | 13.6, 14.7, 20.7 ms | 9.6, 12.6, 11.2 ms |
| read p99 | 81, 134, 103 ms | 27, 43, 34 ms |
| save p99 | 99, 145, 122 ms | 38, 53, 41 ms |
| client CPU an operation | 203-214 µs | 192-201 µs |

The mutex had mattered most to a single busy device. At 31,000 operations a second from one, 12 to 21% of all
operations used to time out. Now none does.

## What did not work

- **Profile-guided optimisation** made it worse in all nine pairs of runs: a median of 14 to 68 ms against 8 to 16,
  and about a tenth more CPU in the clients. We did not find out why.
- **Starting collections by hand does not end assists.** Under load the clients' process still spent 0.4 to 0.65 s
  of CPU on them in each collection, against 0.6 to 0.9 before. Collecting half as often did more.
- **Asking for huge pages with one allocation of 4 GB** made one node in about a hundred resident at 4 GB from its
  start. The likely cause is that Go clears the whole of an allocation if any page of it was used before. It is now taken in parts.

## What we did not do

Signatures are now the largest cost: a client signs each read (22 µs) and checks the node's signature of the head
that it rests on (55 µs), which is a quarter of all the CPU that a lone read takes anywhere. Nobody checks the
first, and the second could wait until a note is made. But every operation is meant to be signed, and waiting has
already hidden a fork from one exchange ([quick-reads.md](quick-reads.md)). Both stay.
