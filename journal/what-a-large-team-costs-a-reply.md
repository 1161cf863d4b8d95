# What a large team costs a reply

Date: 2027-01-08. Status: current.

[With 25,000 users](ten-times-the-peak.md) the p99 was 500 ms at a quarter of the peak, and 30% of a node's CPU was `Tally.Since`.

## What it was

The first reading was that each reply paid for all devices. The profiles' times said otherwise. `Since` took 30 and 43% of the two nodes that were profiled in the run's first seconds,
and under 1% of those profiled twenty seconds later. All devices had been idle while the others connected, and came back together. Each then also hung up and dialled
another node, since its invitation had named only eight of the ten. That fits the p99 at the lowest load, which came first. It has not been run again to confirm it.

One cost was for each reply after all: a node made an array of all counters for every reply to a voucher, mostly to find that nothing had changed.

## What cannot go

Two notes must show a fork with no server. So whoever has the later head must be able to judge any colleague's receipt, from what is on her disk.
A proof against a hash will not do, as the colleague is on another branch and has no path in her tree. She needs the root at the receipt's size, or the colleague's `seen`.
`seen` cannot be rounded, since a fork can begin one epoch after it. We found no way round one value for each epoch, or one for each device that has worked since.
That is an argument, and no proof.

A node sends whichever is shorter. A device at work gets 33 bytes an epoch, whatever the team, and a tally only once those add up to four times its size or it is half a minute old.
One that comes back gets up to 44 KB if all 25,000 have worked meanwhile. **That still grows with the team.**

## What changed

`BenchmarkReturningDevice` and `BenchmarkWholeVector` in `internal/core/format`, with 25,000 devices. One run each, in turn, at a load average of 140 on 32 cores.

| | before | now |
| --- | ---: | ---: |
| a node makes a tally's delta | 1.27 ms, 2.2 MB of garbage | 0.57 ms, 74 KB |
| a device applies and hashes it | 2.7 ms | 1.4 ms |
| a node codes the whole vector | 0.89 ms | 0.50 ms |
| a device reads and hashes it | 3.3 ms | 1.0 ms |

Those gains are from working page by page, where each cell had walked the tree. The bytes are the same. These were not timed by themselves:

- A delta starts at a round size, up to a quarter further back, and is kept. So devices that come back together share one.
- Each device of a large team has its own period for tallies. They had all fallen due in the same instant.
- A vector's delta comes from comparing two trees, and costs nothing if the sizes are equal.
- An epoch copies each page once, and not for every change.

We weighed sending tallies only of every 256th epoch, so that all could share them. That needs a tally of a head before the accepted one, which is a new rule, and adds 4 KB of summaries on average.
The roster needed nothing: an epoch hashes only new devices, and a note carries it only after a resume.
