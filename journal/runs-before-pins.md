# Runs from before pins

Date: up to 2027-01-08. Status: a record. [docs/benchmarks.md](../docs/benchmarks.md) has the method, and the figures of the present code.

## What the fixes cost

Commit `e1a6f26` seals every result before it gives it out, and has many other [fixes](bugs/README.md). These are three runs of it and three of `17496af`, in turn,
on a 32-core virtual machine that did nothing else, with five nodes and 1,000 users. No operation failed, or was wrong or lost. Times are milliseconds, and each cell has all three runs.

    ./forkguard dev load --generate peak --scale SCALE --duration 10s --max-gb 0.5 --quick-check --seed 1 --json

| load | code | reads, median | reads, p99 | saves, median | saves, p99 | CPU of clients + nodes, µs an operation |
| --- | --- | --- | --- | --- | --- | --- |
| the peak | `17496af` | 7.4, 5.5, 5.5 | 36, 20, 17 | 9.4, 6.9, 7.0 | 43, 25, 20 | 224 + 182 |
| | `e1a6f26` | 141, 123, 129 | 302, 298, 270 | 164, 146, 152 | 333, 325, 293 | 287 + 204 |
| a quarter of it | `17496af` | 3.2, 3.2, 3.3 | 6.6, 6.5, 6.6 | 4.4, 4.3, 4.5 | 8.2, 8.1, 8.1 | 363 + 515 |
| | `e1a6f26` | 10, 10, 11 | 22, 22, 26 | 11, 11, 13 | 25, 24, 28 | 708 + 653 |

The CPU figures are medians. The traffic for each operation rose from 3.1 to 3.8 KB at the peak, and from 3.6 to 5.8 KB at a quarter of it.
The load tool called itself the bottleneck in four of the six loads of `17496af`, so that commit may be faster still.
The host took 1 to 5 CPU seconds from each pair of loads. On a busier host an earlier commit, `1aa7c60`, gave p99s of reads of 368 to 588 ms against 29 to 94 at the peak,
and 25 to 46 against 7 to 10 at a quarter, with nearly the same CPU time.

A lease is earned by 12 reads within 2 s. Now that each read waits for its seal, a reader who makes one at a time and needs over about 170 ms for each never earns one.

The mount is slower too. On the same kind of machine, with three nodes, one program unpacked Go's `src/net` (441 entries), read every file, and removed the tree. Times are seconds until all was saved, for three runs of each commit in turn.

| mount | code | `tar x` | `find` and `cat` | `rm -r` |
| --- | --- | --- | --- | --- |
| default | `17496af` | 2.4, 2.6, 2.5 | 0.19, 0.16, 0.19 | 1.5, 1.0, 1.2 |
| | `e1a6f26` | 4.2, 4.8, 4.9 | 0.25, 0.24, 0.24 | 2.0, 2.2, 2.1 |
| `--writeback` | `17496af` | 0.37, 0.35, 0.41 | 0.17, 0.18, 0.21 | 0.20, 0.20, 0.23 |
| | `e1a6f26` | 0.99, 0.99, 0.97 | 0.26, 0.30, 0.27 | 0.56, 0.55, 0.59 |

Everything below is of earlier commits.

## With leases and spot checks

This compares the code of 2027-01-05 with `0cdb90b`, which had neither, in turn on a shared 32-core machine. No operation failed, or was wrong or lost.
Other tenants took up to half of the cores during some runs, so each row gives the CPU seconds that were stolen. **Compare only rows in which that is small.**
Times are milliseconds, median / p99. CPU is microseconds an operation, in the clients + the nodes.

    ./forkguard dev load --generate peak --duration 15s --max-gb 0.5 --quick-check --seed 1 --json

**Commit `5151ca8` takes 6% more CPU at the peak, and its p99s are nearly twice as long.** These are four pairs, with the seeds 11 to 14.
The clients' 18 cores are nearly full in a burst, and they take 10% more, which is the likely cause.

| the peak | code | reads | saves | CPU | stolen |
| --- | --- | ---: | ---: | ---: | ---: |
| seed 11 | `0cdb90b` | 12 / 34 | 15 / 40 | 200 + 169 | 48 |
| | `5151ca8` | 7.2 / 46 | 9.2 / 57 | 223 + 175 | 4 |
| seed 12 | `0cdb90b` | 5.8 / 15 | 7.2 / 19 | 201 + 172 | 7 |
| | `5151ca8` | 8.7 / 34 | 11 / 42 | 218 + 169 | 21 |
| seed 13 | `0cdb90b` | 5.8 / 15 | 7.4 / 19 | 205 + 174 | 6 |
| | `5151ca8` | 7.8 / 30 | 10 / 35 | 221 + 171 | 16 |
| seed 14 | `0cdb90b` | 7.2 / 19 | 9.2 / 24 | 200 + 168 | 28 |
| | `5151ca8` | 6.7 / 23 | 8.3 / 26 | 221 + 173 | 8 |

The rest of this section is of earlier commits of that day. It has the only runs with leases turned off.

| the peak | code | reads | saves | CPU | stolen |
| --- | --- | ---: | ---: | ---: | ---: |
| seed 1 | `0cdb90b` | 41 / 165 | 51 / 180 | 180 + 148 | 291 |
| | now | 10 / 44 | 13 / 52 | 213 + 167 | 66 |
| | now, `--no-leases` | 11 / 40 | 13 / 47 | 208 + 164 | 49 |
| seed 2 | `0cdb90b` | 37 / 142 | 47 / 151 | 178 + 138 | 190 |
| | now | 70 / 511 | 94 / 607 | 187 + 138 | 184 |
| | now, `--no-leases` | 7.7 / 24 | 9.7 / 30 | 211 + 169 | 18 |
| seed 3 | `0cdb90b` | 8.0 / 22 | 9.8 / 27 | 204 + 168 | 22 |
| | now | 7.1 / 22 | 9.0 / 26 | 218 + 175 | 4 |
| | now, `--no-leases` | 7.3 / 22 | 9.2 / 27 | 219 + 175 | 5 |
| seed 1, `--scale 0.6` | `0cdb90b` | 3.6 / 7.4 | 4.7 / 8.9 | 246 + 258 | 0 |
| | now | 4.1 / 9.1 | 5.4 / 11 | 278 + 269 | 2 |

In the quiet pairs an operation takes 6% more CPU at the peak, and 9% more at 0.6 of it, mostly for spot checks. At 0.6 the p99s are a quarter longer.
Leases serve none of the peak's reads, since everything is shared and written, and in the one quiet pair they cost nothing.

Leases serve other traffic. These are runs of the same command with `--generate readmostly --files 10000`, in which all read one tree that seldom changes. They were
made in turn, with `--cpuprofile`, on a 32-core machine that did nothing else. The first row is from before a client had to read without pause to list ahead.

| leases | reads that they serve | reads | saves | CPU | stolen |
| --- | ---: | ---: | ---: | ---: | ---: |
| on, listing ahead for every reader | 73% | 1.8 / 184 | 13 / 354 | 222 + 174 | 23 |
| on | 61% | 1.2 / 57 | 7.8 / 88 | 221 + 171 | 5 |
| on | 61% | 1.7 / 63 | 8.4 / 106 | 222 + 170 | 10 |
| off | | 6.4 / 27 | 8.3 / 42 | 212 + 168 | 10 |
| off | | 7.4 / 37 | 9.4 / 57 | 212 + 166 | 19 |

**On the tree that all read, leases cut the median of reads to a fifth and about double the p99s.** The aim of no more than a tenth is missed. In most quarters of a second the p99 of reads
is 8 to 20 ms with leases and 10 to 25 without. Three moments make the difference: the start (105 to 121 ms, against about 30), the recall of all leases (about 80), and a stall
that comes once in each run (150 to 239, against 86 to 156). That stall is probably garbage collection in the one process that holds all the clients and their caches.
Earlier runs of the first row's code, on the shared machine, gave p99s of 56 and 621 ms for reads, against 11 without leases.

With `--generate private`, each user works in a tree of their own. These runs had `--users 300 --scale 0.3 --duration 10s --max-gb 0.1 --split-cores=false`, on a machine whose load was
two to four times its cores, so their p99s say little.

| leases | reads that they serve | reads | saves | CPU |
| --- | ---: | ---: | ---: | ---: |
| on | 84% | 0.21 / 8.8 | 3.6 / 14 | 156 + 282 |
| off | | 2.8 / 6.9 | 3.4 / 8.1 | 210 + 336 |
| later: on, listing ahead for every reader | 95% | 1.7 / 42 | 13 / 87 | 100 + 150 |
| later: on | 82% | 3.1 / 45 | 16 / 90 | 111 + 166 |
| later: off | | 14 / 53 | 19 / 70 | 139 + 190 |

A toolchain that 200 clients each read 100 times a second, with five nodes, all in one process and with their data in memory. Each case has three saves.

    TMPDIR=/dev/shm go test ./client -run - -bench Toolchain -benchtime 3x

| | target | median | slowest | verdict |
| --- | --- | ---: | ---: | --- |
| reads that reach a node, once warm | none | | 0 of 84,565 | met |
| a save there, when all holders answer | 100 | 27 | 62 | met |
| a save there, when one holder is dead | 2,200, the term and its margin | 2,325 | 2,417 | missed |
| meanwhile, another client's saves elsewhere | no wait for it | | 46 | met |
| meanwhile, the same client's saves elsewhere | no wait for it | | 109 | missed: they wait for its first 100 ms |

A holder that has lost its connection does not hear a recall until it next renews, and that took a save up to a second. On a machine whose load was twice its cores,
the slowest save took 88 ms when all answered, and 2,720 ms with a dead holder.

## On one machine

One machine carries the peak on a million files with nothing failed. **Whether it meets row A depends on the machine**: a quiet Intel host does, with half to spare,
and AMD hosts with other tenants just missed the read median. Large files still lengthen the p99 of small ones on both.

### The final code, on a quiet host

This is `c3b3807`, on a virtual machine of 32 Intel Xeon cores and 125 GB, whose cores together waited under a second for the host in each of our runs (we did not look in H). The settings are those of
[the next table](#earlier-code-on-shared-hosts). A figure is the median of three runs (six for A) in milliseconds, and the worst is in brackets. None of Forkguard's operations failed, or was wrong or lost.

| | setting | target | measured | baseline | etcd | verdict |
| --- | --- | --- | ---: | ---: | ---: | --- |
| A | read median, p99 | 5, 15 | 3.4 (3.5), 6.8 (7.1) | 40% (60%) failed | 89% (93%) failed | met |
| | save median, p99 | 8, 25 | 4.3 (4.4), 7.7 (8.2) | | | met |
| D | save p99 | 1.5 × 7.0, that without | 7.9 (8.1) | | | met |
| E | the leader's faults: longest stall | 2,000 | 481 (500) | | 98% (98%) failed | met |
| G | p99 of first operations | 250 | 5.2 (5.6) | | 97% (97%) failed | met |
| H | read median | twice etcd's | 0.91 (0.93) | 1.07 (1.07) | 0.68 (0.73) | met; 1.8 times at most |
| | save median | twice etcd's | 1.14 (1.16) | 1.30 (1.32) | 1.09 (1.14) | met; 1.4 times at most |
| J | 2 GB up, down: MB/s | 300, 300 | 350, 350 | | | met |
| | read p99, save p99 beside that | 5.8, 7.0, as without | 9.6 (9.8), 11.1 (11.8) | | | **missed**, though within A's |
| | at natural sizes | 15, 25 | 12.3 (13.4), 17.4 (19.2) | | | met here, but twice as long as without |
| K | read median, save median | 50, 50 | 23.4 (23.5), 44.6 (44.7) | | | met |
| | ×1.5: read p99, save p99 | 15, 25 | 8.8 (10.6), 10.7 (13.6) | | | met |
| | ×2 | 15, 25 | 15.3 (19.2), 19.5 (25.3) | | | met in one run of three |
| | ×2.5 | 15, 25 | 69 (73), 87 (94) | | | missed |

**The gain over the next table is the machine's, not the code's.** In turn with `5c3937f`, which is about the code of that table's row A, the read p99s were 6.8, 6.3 and 6.0 against 7.3, 6.5 and 6.4.
The baseline ran in turn with A and H, and etcd in the same runs as H; the baseline's A lasted 5 s, with a limit of 3 s. etcd's other runs had that limit too, and 24 cores beside other work. In five of those nine its
final check counted one entry as lost or unreadable, which we did not look into. The next table has the cells that are empty here, and row F. The seeds were 61 to 66.

### Earlier code, on shared hosts

On 100,000 files most runs were within both p99s, and nothing failed up to twice the peak.

A virtual machine of 32 cores (AMD EPYC) and 125 GB ran five nodes, on one disk with real syncs, and all the clients,
with the cores split. Each figure is the median of three runs each with its own seed, and times are in milliseconds.
Unless a row says otherwise the load was the peak, from 1,000 users on 100,000 files (20,000 for the vouchers and F's saves).
The runs are short, 4 to 40 s, and file sizes were capped except where they are called natural.
No operation failed in Forkguard's runs in this table, and no run had a wrong answer, a loss or an alarm.

At the peak **the baseline and etcd mostly time out**, so their columns give the share of operations that did.
[A lighter load](#at-a-tenth-of-the-peak) compares their times. The baseline is the first version that did the main job, `fa73e9c`.

| | setting | target | measured | worst run | baseline | etcd | verdict |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| A | a million files, for 30 s: read median | 5 | 5.3 | 6.0 | 88%² | 99%² | **missed** |
| | read p99 | 15 | 13.8 | 18.0 | | | met in two runs of three |
| | save median | 8 | 6.8 | 7.6 | | | met |
| | save p99 | 25 | 16.3 | 21.6 | | | met |
| D | 200 writers in one directory: save p99 | 1.5 × 15.0, that without | 16.4 | 17.2 | 84% | 96% | met |
| E | the leader killed, paused and cut off, a node wiped: longest stall | 2,000 | 466 | 570 | 96% | 99%¹ | met |
| | the vouchers killed, then paused: longest stall | 2,000 | 120 | 123† | | | met |
| | a follower killed: read p99, save p99 | 2 × 12.2, 2 × 15.0 | 11.7, 14.7 | 14.1, 18.3 | | | met |
| F | 4,000 users, 1 KB saves alone: KB in a save's own messages | 3 | 2.2 | 2.2† | | | met |
| | with seals and vouching shared out | 3 | 9.9 | 9.9 | 0% | 0% | **missed** |
| | 4,000 users, the peak's mix: KB an operation | 4 | 3.3 | 3.5 | 74% | 97% | met |
| G | 950 users return within 3 s: their first operation's p99 | 250 | 10.1 | 11.0 | 47% | 98%² | met, after 11 s away |
| H | one user alone: read median | twice etcd's | 1.5 | 1.7 | | 1.2 ms | met; 1.7 times at most |
| | save median | twice etcd's | 1.8 | 2.1 | | 1.9 ms | met; 1.2 times at most |
| J | 2 GB up, then down, beside the peak: MB/s | 300, 300 | 348, 350 | 348, 350 | 78% | | met |
| | small operations in that run: read p99, save p99 | 14.5, 17.4, as without | 23, 30 | 25, 32 | | | **missed** |
| | natural file sizes: read p99, save p99 | 15, 25 | 47, 63 | 79, 94 | | | **missed** |
| K | clients 20 ms away: read median | 50 | 27 | 34† | 91% | 94% | met |
| | save median | 50 | 49.4 | 59† | | | just met in two runs |
| | both, at a quarter of the peak | 50 | 24, 45 | 24†, 46† | | | met |
| | garbage collected every few seconds: read p99, save p99 | 1.5 × 14.2, 1.5 × 18.0 | 16.6, 20.0 | 19.3, 23.5 | | | met |

**† A crowded host.** The host has other tenants, and no run was dropped or repeated. In these runs the cores together waited
9 s or more for it, and in most others under 4 s. **Such a host is enough to break the latency targets**: the machine is three quarters
busy at the peak. etcd's shares are its worst run's. ² marks the worse of only two runs, and ¹ one run, a second having ended without a report; the table above has three more of each.
Some of the baseline's and etcd's runs had a crowded host too. Rows B, C and most of I need [separate machines](#on-separate-machines).

- **A.** `d37d1d8`, in turn with these, had read p99s of 14.1, 21† and 35†, so no gain is shown. Its code had a median of 15.1 in six earlier runs, with
  a worst of 33†. A node held 1.5 GB at most in those. The journal has [the profile](one-machine-ceiling.md) and
  [where a read's time goes](bursts-and-overload.md).
- **E.** Over the whole run the read p99 was 510 with the leader's faults. It was 940 with the vouchers', which includes the struck
  users' own operations. etcd has no vouchers, and the baseline's load tool cannot strike them.
- **F.** Seals and vouching cost about the same however few the operations, so at a light load the mix too is over its 4 KB.
  With 4,000 users one machine is slow: the p99s of the mix were 52 and 65.
- **G.** Only 50 users are present at first, and one of them makes half of all the traffic, so the whole run's read p99 was 80.
  For a long absence there is only `go test ./internal/server/node -run ProtectedReadSkips -v`. A first read received 4.5 KB
  after 2,000 epochs, and with `-hour` 6.4 KB after 1.4 million ([the journal](protected-directories.md)). Those are single
  reads from an idle node, and say nothing of many devices that return under load after so long.
- **J.** The two transfers fill a run of 12 s, on 20,000 files. etcd cannot hold such a file. At natural sizes the medians were 7.9 and 10.3.
  [Below](#what-large-files-cost) are the figures before, and the profile.
- **Garbage collection** had a period of 6 s. On a tree this small a round is short, so this does not show what one costs on a large tree.

### What large files cost

A client [keeps to 350 MB/s](../docs/storage.md) each way while anybody works. Alone, on a slower machine, it moved 2 GB up at 501 MB/s (478 at worst) and down at 1,589 (1,497).
Each pair ran in turn, on a quiet host:

| read p99, in three runs | `d37d1d8` | now |
| --- | ---: | ---: |
| beside 2 GB up and down | 225, 64, 74 | 20, 23, 25 |
| and its MB/s up | 244, 624, 588 | 348, 349, 348 |
| natural sizes | 86, 99, 84 | 46, 47, 79 |

On a more crowded host `2d80472` had 52†, 48† and 30 beside the transfer, and 84†, 69† and 60 at natural sizes. On an Intel one it had 48 to 99, where `d37d1d8` had 285 to 491.

**What is left is mostly CPU.** One profile of five nodes, over the upload of 2 GB and the start of its download, on a busy machine:

| seconds of CPU | the nodes | the client and the tool |
| --- | ---: | ---: |
| SHA-256 | 5.4 | 4.4 |
| system calls: sockets, and the disk | 7.5 | 1.5 |
| AES | 2.4 | 2.2 |
| copying | 2.8 | 1.1 |
| cutting into blocks | | 2.3 |
| all, but for 9 s that new nodes spent on backing their heaps | 20.6 | 14.5 |

So an upload at 350 MB/s takes about three of the nodes' 14 cores, of which the peak has taken eleven. That is like a quarter more load, and at ×1.25
the p99 is 22 [without any large file](#how-far-it-goes). The three copies also share the log's one disk. Separate machines have not been measured since these changes.

[The journal](large-beside-small.md) has the other designs.

### An hour with 12 million files

Row I asks for 4 GB, serving 30 s after a restart, and no growth in an hour. **The restart is met; the size and the growth are missed**, in a harder setting than
[on 40 machines](#twelve-million-files). One node held every block and served all 4,000 users, which costs it about 0.4 GiB more. It shared 8 cores of a busy
Intel machine with them, and synced to a real disk. The load was the peak's updates and a tenth of its reads, on a tree that keeps its size, and history expired after ten minutes.

![The node's memory in three runs](hour.svg)

| three runs each; the worst is in brackets | target | `b179313` | baseline | etcd, one member |
| --- | ---: | ---: | ---: | ---: |
| the most memory, loading the tree included, GiB | 3.73, which is 4 GB | 4.02 (4.02) | 8.9 (9.4) | 32 (39) |
| in the first minute of the load | | 3.58 (3.68) | | |
| the mean of minutes 10 to 20 | | 3.84 (3.84) | | |
| the mean of the last ten | no more | 3.93 (3.95) | | |
| just after a restart | | | 3.9 (4.1) | 15.9 (17.7) |
| serving after `kill -9`, seconds | 30 | 14 (17) | 12 (13) | 124 (139) |
| loading the tree, seconds | | 159 (168) | 729 (805) | 288 (304) |
| failed, wrong or lost in the hour | none | 0 of 97 million | | |
| read p99, save p99 | | 73 (77), 151 (154) | | |

The first ten minutes fill the log and the caches, and begin the first sweep. After that a node still gained 2 to 3%.
In one run the tree's part was 2.22 GiB both at 42 and at 57 minutes, and the live heap 3.01 and 3.03; we have not traced the rest. [The journal](a-nodes-memory.md) has the profile,
and a variant that stayed under 4 GB for 12 minutes but lengthened the p99. A node's disk began at 5.6 GiB, and rose and fell with the rounds of collection, to 9.1 at most.

- The baseline and etcd only loaded the tree, on 4 cores that they shared with the tool, and then had 30 s of light load and a restart. They were not given an hour: the baseline has no
  such trace, and etcd had operations time out at a fiftieth of the peak. etcd had its default tuning, and its memory includes the files' contents and its mapped database.
- A fourth run lost its load tool after 17 minutes, as the machine ran out of memory. Its seed was run again with `GOGC=60` for the tool, and is among the three.
- Earlier code [collapsed](vouchers-far-behind.md) in such a run with three nodes.

To repeat them, with seeds 51 to 53, and 1 to 3 for the others:

    NODES=1 taskset -c 0-7 bench/collect.sh growth --files 12000000 --users 4000 --max-gb 3 --duration 1h --seed $SEED
    large() { GOGC=60 taskset -c 0-3 "$@" --generate peak --files 12000000 --max-gb 1.5 --quick-check --seed $SEED; }
    large /tmp/baseline/forkguard dev load --cluster DIR --scale 0.1              # after its "dev up DIR --nodes 1" on the same cores
    large ./forkguard dev load --peers-only --peer etcd=HOST:PORT --scale 0.02    # 0.1 with seed 1

### How far it goes

On the shared hosts (the quiet one is [above](#the-final-code-on-a-quiet-host)), **the highest multiple of the peak within p99s of 15 and 25 ms is ×1, and the highest with nothing failed ×2**, in all three runs.
At ×2.5 a few operations, 60 at most, passed their limit of 3 s. The baseline stays within the p99s up to ×0.2 (×0.1 to ×0.3 by run),
and at ×0.5 84% of one run timed out. etcd was not within them even at ×0.1.

![The p99 of reads against the load, on one machine](one-machine.svg)

Each step lasts 5 s, and ×1 has little margin: in runs of 20 s on another machine the read p99 was 14.1, 14.2 and 27.
The worst run is in brackets.

| system | load | read median | read p99 | save median | save p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Forkguard | ×0.1 | 2.9 (2.9) | 4.7 (4.8) | 4.0 (4.0) | 6.2 (6.2) |
| | ×0.5 | 3.5 (3.6) | 6.6 (8.0) | 4.6 (4.7) | 8.0 (13.6) |
| | ×0.75 | 4.0 (4.1) | 8.0 (8.5) | 5.1 (5.3) | 9.7 (9.9) |
| | ×1 | 4.9 (5.2) | 10.7 (12.1) | 6.2 (6.4) | 12.7 (13.4) |
| | ×1.25 | 6.7 (7.1) | 22 (24) | 8.1 (8.7) | 25 (27) |
| | ×1.5 | 9.7 (11.1) | 41 (55) | 12.0 (13.4) | 60 (63) |
| | ×2 | 44 (65) | 153 (217) | 64 (87) | 155 (212) |
| | ×2.5 | 264 (287) | 1,745 (1,876) | 291 (307) | 1,761 (1,786) |
| baseline | ×0.1 | 4.2 (4.5) | 8.5 (10.1) | 4.9 (5.3) | 9.2 (10.6) |
| | ×0.2 | 5.0 (5.4) | 12.4 (15.1) | 5.6 (6.2) | 12.3 (14.9) |
| | ×0.3 | 5.7 (6.1) | 15.5 (47) | 6.3 (6.7) | 15.5 (42) |
| | ×0.5 | 11.2 (failed) | 64 (failed) | 11.6 (failed) | 63 (failed) |
| etcd, three members | ×0.1 | 2.8 (3.7) | 47 (54) | 3.5 (4.1) | 41 (48) |
| | ×0.25 | 6.8 (7.5) | 66 (87) | 6.4 (7.3) | 68 (112) |
| | ×0.5 | failed | failed | 2,900 (failed) | failed |

The baseline ran in turn with Forkguard's staircase, but for its ×0.5. etcd had another machine of the same kind, its default tuning and 3 s a step.

**Overload**, in one run: after 4 s at twice the peak, with a read p99 of 193, came three spans of 4 s at ×0.25.
Their p99s were 50, 5.5 and 6.3, and nothing failed.

### What is the system's, and what the tool's

Two things shorten these p99s by changing **the measurement and not the system**. The baseline's load tool has neither.

- **The split of cores.** Without it, one run had p99s of 15.9 and 19.9, where its twin had 12.9 and 15.0.
- **The load tool prepares its heap** before the clock starts, as real clients do not share one. It used to take page
  faults and a collection in mid-run ([the journal](bursts-and-overload.md)).

Row A's p99s were once published as 27 and 33. **These runs do not show that the system has become faster since.**
The same code as then (`85fb127`) did much better in these runs, and with only the tool mended (`c82d606` and `7800324`)
it is level with the later code (`2a998da`, then `567f37d`), within the spread of the runs. Each pair ran in turn, three times:

| row A | read p99 | save p99 |
| --- | ---: | ---: |
| `85fb127` | 16.6, 19.3, 597† | 20.1, 23.5, 794† |
| later | 14.6, 15.1, 33† | 17.1, 18.5, 39† |
| `85fb127` with the tool mended | 12.5, 15.6, 111† | 15.2, 20.6, 137† |
| later | 14.6, 15.2, 17.1† | 16.8, 17.5, 20.1† |

In both pairs the older code's bad run waited over three times as long for the host as ours, so those cannot be compared.

### At a tenth of the peak

Here all three can be compared, on machines of the same kind but not in turn. The worst run is in brackets.

| | at ×0.1 | Forkguard | baseline | etcd |
| --- | --- | ---: | ---: | ---: |
| A | read p99, save p99 | 5.1 (5.3), 6.5 (6.8) | 8.2 (8.4), 8.5 (8.8), on the quiet host | 193 (1,907), 158 (1,786) |
| D | save p99 | 7.9 (8.3) | 13.6 (13.8) | 23 (39) |
| E | longest stall | 448 (471) | 434 (483) | 1,789 (2,883) |
| F | KB for a 1 KB save, all told | 14.5 (15.8) | 16.2 (16.5) | 0.36 (0.36) |
| | KB an operation of the mix | 4.5 (4.6) | 4.1 (4.6) | 0.48 (0.48) |
| G | p99 of first operations | 4.8 (4.8) | 9.8 (10.5) | 19.5 (2,654†) |
| J | 2 GB up, down, in MB/s | 707 (706), 1,857 (1,768) | 454 (241), 1,314 (742) | |
| K | read median, save median | 23 (23), 45 (45) | 58 (59), 58 (59) | 24 (24), 24 (24) |

- For F and for a save's median in K **etcd is far ahead**, and at this load Forkguard's overhead is about the baseline's. etcd sends no proofs
  and had no TLS, so its F is what storing alone costs. Its users have nothing to catch up on, so its G is an ordinary read.
- Nothing failed but on etcd: 35% of one run of G†, and 4 to 11% in E. Our clients of etcd never change members, so
  there the stall is the fair figure. Its leader was killed and paused, but not cut off, and no member was wiped.
- These runs, and the baseline's and etcd's at the peak, last 4 to 18 s on 20,000 files (A: a million), with a limit of 3 s (30 s for J and
  the baseline's A). Most of theirs at the peak shared a machine with other work. None had a wrong answer, but three times etcd could
  not be read back in full, and runs of the baseline with 4,000 users that did not finish are left out.

### Commands

On the shared hosts, rows A and J are of `3dd5b87`, with seeds 24 to 26 and 31 to 33; J at a tenth of the peak is from before transfers were paced. Row D, the follower, the staircase, the overload and the split are of `0d6de0d`.
All else is of the code of `567f37d`.
`bench/suite.sh` prints a row for each case. With `SEED` exported as 11, 12 and 13 in turn:

    run() { MORE="--files 100000 --max-gb 0.6 --timeout 10s $1" bench/suite.sh ./forkguard "${@:2}"; }
    run "--files 1000000 --max-gb 2 --timeout 30s --duration 30s" 1 A
    run "--duration 12s" 1 peak D E-follower                    # and peak with --split-cores=false
    run "--duration 27s" 1 E
    run "--files 20000 --max-gb 0.1 --duration 8s" 1 F-saves
    run "--duration 10s" 1 F-mix
    run "--duration 16s" 1 G
    run "--max-gb 7 --timeout 30s --duration 10s" 1 peak        # natural sizes
    run "--duration 5s" 0.25,1 K
    run "--timeout 3s --duration 5s" 0.1,0.5,0.75,1,1.25,1.5,2,2.5 peak
    run "--timeout 3s --duration 4s" 2,0.25,0.25,0.25 peak      # overload
    bench/suite.sh ./forkguard 1 E-vouchers J
    MORE="--timeout 30s --duration 10s" bench/suite.sh ./forkguard 1 peak           # beside J
    sudo bench/peers.sh etcd -- --generate solo --files 1000 --duration 5s --seed $SEED   # H
    PATH=$PWD:$PATH NODES=5 bench/collect.sh waits --duration 20s --max-gb 1 --seed $SEED   # garbage: its first pair

The comparisons, with `SCALE` 0.1 and 1. But for the baseline's staircase, the baseline and etcd had seeds 1 to 5.

    git worktree add /tmp/baseline fa73e9c && go -C /tmp/baseline build ./cmd/forkguard
    bench/suite.sh ./forkguard 0.1 A D E F-saves F-mix G J K
    bench/suite.sh /tmp/baseline/forkguard $SCALE D E F-saves F-mix G J K
    sudo PEER=etcd SEED=$SEED bench/suite.sh ./forkguard $SCALE A D E F-saves F-mix G K
    MORE="--files 100000 --max-gb 0.6 --duration 5s" bench/suite.sh /tmp/baseline/forkguard 0.2 peak   # one step a run
    sudo bench/peers.sh etcd -- --generate peak --peers-only --scale 0.1,0.25,0.5 --duration 3s --max-gb 0.6 --timeout 3s

### Sealing first

An operation that is [sealed before it returns](../docs/threat-model.md#the-guarantee) takes one more round trip and one more
sync. These are lone operations on three nodes over loopback, on a busy machine (`go test ./client -run - -bench SealFirst`).

| | sealed later (`settings seal auto`) | sealed first (the default) |
| --- | ---: | ---: |
| a read | 0.9 ms | 3.3 ms |
| a small save | 2.3 ms | 5.2 ms |
| a read in a protected directory | 1.0 ms | 3.7 ms |

A lone `cat` or `put` takes no longer for it, and 1.6 ms longer when it runs through a mount's process. A `put -r` of a small
folder takes 8 ms longer. [The journal](sealing-first.md) has those runs.

## On separate machines

Forty nodes of 4 cores carry the peak at Halyard's size with nothing failed, wrong or lost. **Saves meet their p99; reads just miss
theirs, and both medians miss.** They carry three times the peak with longer waits, and not five.

The servers were virtual machines of 4 cores and 16 GiB (AMD EPYC). The 4,000 users ran on 8 more of 8 cores, or on up
to 24 for the capacities. **The network was tunnelled**: a round trip took 1 to 2 ms, and plain TCP from one machine
to another carried 224 to 238 MB/s. The tunnel uses the machines' own cores, and their hosts were shared.
Times are in milliseconds, median / p99. A figure is the median of three runs, and the worst is in brackets.

### Twelve million files

This is `0d6de0d`. The runs followed each other on one cluster and one tree, which grew to 13.1 million files of about 950 bytes.
Each had new traffic and its own check of every answer. The baseline and etcd were not tried at this size on these machines, as they
[fail at the peak on a small tree](#capacity). Their memory at this size is [from one machine](#an-hour-with-12-million-files).

| | target | measured | |
| --- | --- | --- | --- |
| B: the peak for ten minutes; reads | 5 / 15 | 7.5 (7.6) / 15.4 (18.6) | **missed** |
| saves | 8 / 25 | 10.7 (10.7) / 20.0 (22.8) | median **missed**, p99 met |
| failed, wrong or lost | none | 0 of 113 million | met |
| C: twice the peak, for 8 s | | reads 11 (14) / 41 (69), saves 16 (19) / 72 (91) | |
| three times | | reads 21 (33) / 132 (171), saves 33 (52) / 147 (236) | |
| five times, one run | p99s of 15 and 25 | reads 303 / 3,965, saves 741 / 3,424. None failed, but the queues grew, and the load tool too fell behind | **missed** |
| E: the leader killed twice and paused once, in one run of 70 s | stall 2 s, nothing failed | longest stall 489; 0 of 4.4 million failed | met |
| F: overhead | 3 KB a save, 4 KB an operation | 1.9 KB in a save's own messages; 5.0 KB (5.1) over the mix | the mix **missed** |
| I: a node's memory | 4 GB | the median node ended at 3.65 GiB; the most that any held in B was 3.78 GiB, which is 4.06 billion bytes | at the limit |
| | no growth in an hour | 8% in half an hour, while the tree grew by 9%. For an hour, see [one machine](#an-hour-with-12-million-files) | not shown here, and **missed** there |
| I: serving after `kill -9`, under load, twice | 30 s | 14.5 s | met |

![The p99 and the nodes' memory over the three runs](twelve-million.svg)

In each run the slowest operation took 1.1 to 1.7 s, and two or three short spans had a p99 over 100 ms. We have not traced those. [A bug](a-nodes-memory.md) that could cause them has been mended since.

| at the peak | cores, by the node's process | of 4 cores, by its kernel | from outside | memory from outside, page cache included |
| --- | ---: | ---: | ---: | ---: |
| the median node | 0.8 | 32% | 57% | 47 to 50% of 16 GiB |
| the leader | 0.9 | 55% | 92 to 97% | 52 to 57% |

The outside readings are the hosts', which include the tunnel and their own work for a machine, and their medians include the load machines.

**An earlier hour, at `f8c7c9d`, failed its check of the answers**: 647,401 of 227 million were called wrong. The check allowed the
load machines' clocks to differ by 50 ms, and they drifted by 86. That predicted the time of the first verdicts to within 4%, but
few examples were kept, so it stays the likely cause and no more. The tool now measures the drift, which was 5 ms a run
above, and allows only its doubt of 1.5 ms. In that hour reads took 12 / 33 and saves 20 / 48, and a node 1.2 cores and up to 4.4 GB.
The two were not run in turn, and the hosts and the load tool differed, so not all of the gain need be the system's.

**On these machines, garbage was collected only in that hour**, with `forkguard retention 10m`. The p99s rose by 1.1 and 1.2 times. Rounds
took up to 11 minutes where one was due every 5, repair copied 3.4 million blocks for nothing, and disks grew by up to 60% before they
fell. Each of those has had [a change](layers-on-disk.md) since, tried only on one machine.

### A small tree

These are older, of `f8c7c9d`: three runs with seeds 1 to 3, each on a new cluster of 40 nodes and 100,000 files. Some shared their
hosts with each other. None had a wrong answer, loss or alarm, and nothing failed except where it says so.

| | target | measured | |
| --- | --- | --- | --- |
| C: five times the peak | p99s of 15 and 25 | 42,000 to 126,000 operations of each run passed their limit of 5 s. See the capacities below | **missed** |
| E: the leader killed, paused, cut off | stall 2 s, nothing failed | longest stall 453 (545); 0 of 10.4 million failed. Read p99 in the 5 s of each fault: 90 (99), 537 (565), 410 (418) | met |
| E: one other node killed | p99 at most doubled | reads 27 (31) and saves 34 (39), against 26 (31) and 33 (38) in the 5 s before | met |
| E: all 2 to 4 nodes that served vouchers killed at once | stall 2 s, nothing failed | p99 of reads 35 (46), of saves 46 (60) | met |
| E: three vouchers killed at once, three times in **one run** | the same | longest stall 45. Read p99 in the 5 s of each: 655, 68, 36; after the first it stayed near a second for 2 s | met |
| F: overhead of a 1 KB save (20 nodes) | 3 KB | 2.2 KB (2.2) in a save's own messages. With seals and the vouchers' replays shared out, and no reads to share them with, 10.0 KB (10.8) | met only without those |
| F: overhead over the mix | 4 KB | 3.5 KB (3.9); with E's faults 3.6 (4.1); at natural sizes 4.4 (4.7) | met only with small files |
| G: 3,800 users return within 3 s, after 11 s or more away | p99 250 | 31 (31) | met |
| J: 2 GB up and down, beside the peak | 300 MB/s each way | up 454 (427), down 281 (273) | up met; down **missed**, at about the network's limit |
| J: small operations meanwhile | keep their p99 | read p99 of the median second: 22 (23) before, 34 (48) in the upload, 23 (26) in the download, 48 (50) in the 5 s after it | **missed** in the upload |
| J: the peak at natural sizes, for 8 s | the same | reads 14 (16) / 42 (48), saves 22 (24) / 58 (70); files over 64 KB alone came to 373 MB/s read and 48 written | **missed** |
| K: users 20 ms away, at the peak | medians of 50 | reads 29 (34), saves 55 (61) | reads met, saves **missed** |

Any user may be asked to vouch, so killing the vouchers took a changed load tool, whose 4,000 users do not count as
vouchers. Twelve small load processes of two users each did count. Each time we killed the three that used the most CPU:
judging by that, three of four followers, then all three, then three of four. They shared a machine with an eighth of the
users, and in that run the tool issued 1% of the operations 93 ms or more late.

### Capacity

![The p99 of reads against the load, for several sizes of cluster, the baseline and etcd](capacity.svg)

Each column is three runs of a staircase with 8 s a step, on 100,000 files, at `f8c7c9d`. The worst p99 is in brackets, and "failed"
means that over 1% of the step passed the limit of 5 s.

| reads | 5 nodes | 10 nodes | 20 nodes | 40 nodes | baseline, 40 nodes | etcd, 3 members |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| ×0.1 | | | | 8 / 16 (18) | 21 / 33 (38) | 20 / 410 (failed) |
| ×0.25 | 9 / 34 (41) | | | | | failed |
| ×0.5 | 14 / 60 (82) | 9 / 23 (33) | 9 / 20 (22) | | 52 / 121 (140) | failed |
| ×1 | 62 / 1,180 (1,343) | 13 / 80 (110) | 10 / 22 (24) | 13 / 32 (33) | 361 / 1,466 (failed) | failed |
| ×1.5 | 635 / 3,178 (3,834) | 23 / 403 (442) | | | | |
| ×2 | | 95 / 3,162 (failed) | 16 / 191 (477) | 15 / 46 (46) | | |
| ×3 | | | 70 / 3,424 (4,882) | 22 / 136 (412) | | |
| ×4 | | | | 51 / 1,237 (failed) | | |
| ×5 | | | | 148 / failed | | |
| **saves** | | | | | | |
| ×0.1 | | | | 12 / 22 (23) | 23 / 36 (39) | 16 / 356 (failed) |
| ×0.5 | 22 / 68 (86) | 13 / 35 (37) | 13 / 27 (29) | | 54 / 129 (141) | failed |
| ×1 | 79 / 1,122 (1,262) | 20 / 83 (111) | 15 / 34 (35) | 19 / 40 (40) | 357 / 1,404 (failed) | failed |
| ×2 | | 121 / 2,064 (4,653) | 24 / 186 (469) | 24 / 55 (56) | | |
| ×3 | | | 99 / 1,737 (4,063) | 37 / 138 (371) | | |
| load machines | 8 | 12 | 16 | 24 | 8 | 8 |

One run each of 5, 10 and 20 nodes had timeouts: 2, 17,715 and 11,663. One of the baseline's had 225,396.

The baseline (`fa73e9c`) reports no steps, so its figures are those of each step's median quarter second, read from its
chart, which flatters its p99. etcd 3.4 had its default tuning, and eight separate load processes that began seconds
apart, each with an eighth of the users and files; its figures are the median process's. It has three machines against
forty, so this shows what each can carry and not what each costs. After two runs it was too busy to be read back.

### What explains the misses

- **The medians** are two and a half round trips in a row, a sync, and the waits for the next epoch, which hardly depend on the load.
  A save adds a round trip to the vouchers, who in K are 20 ms away too. [journal/fewer-hops.md](fewer-hops.md) times each hop.
- **A node has room at the peak, and the leader's machine little.** In profiles of 10 s with 12 million files, applying took 23 to 25% of a node's
  CPU, answering 15 to 19%, Go's scheduler 15%, checkpoints 5%, and compaction and Go's collector about 1% each. The leader answers no
  client. Most of what its machine spends goes to the packets of 39 other nodes, outside its process.
- **Memory** is mostly the tree, at 185 bytes a file, and nothing is given back until a restart.
- **The mix's bytes** grow with the depth of the tree, as each answer brings its path, and a quick read two.
- **At five times the peak the machines are full** (the small tree). From outside the busiest read 93 to 100% of their 4 cores, while the
  nodes' processes had only 1.5 to 1.9 cores; the rest goes to the kernel, the tunnel and the host. Of the processes' part, 23% was
  applying, 19% answering and 6% compacting, and system calls, under all of these, 17%. An older commit carried ×5
  on servers of 8 cores, in one run, with a p99 of 268. Later ones were not tried on them.
- **Every node applies every update**, on one goroutine, which was busy for 42% of the time at ×5. More nodes add room for
  reads only. Ten times the peak would about fill that goroutine, and needs more than one tree.

To repeat them, start a cluster as in [operating.md](../docs/operating.md), with `--monitor :7401`, and on each load machine:

    load() { ./forkguard dev load --users 4000 --quick-check --json --share $I/$N --meet first-host:7999 $ADMIN "$@"; }
    large() { load --generate peak --files 12000000 --keep /dev/shm/kept --tree-seed 1 "$@"; }
    large --max-gb 13.8 --duration 10m --seed 1                         # B, I; then seeds 2 and 3
    large --max-gb 12 --duration 70s --seed 5                           # E: kill and stop the leader
    large --max-gb 12 --duration 8s --scale 2,3 --timeout 5s --seed 6   # C; then 7, and 8 with 2,3,5
    load --generate peak --max-gb 0.8 --duration 8s --scale 0.1,1,2,3,4,5 --timeout 5s --seed 1            # C
    load --generate peak --max-gb 0.8 --duration 5s --scale 1,1,1,1,1,1,1,1,1,1,1  # E: kill, stop and cut off nodes
    load --generate writes --duration 20s                               # F
    load --generate return --max-gb 0.3 --duration 16s                  # G
    load --generate peak --max-gb 0.8 --duration 24s                    # J: time forkguard put and get elsewhere
    load --generate peak --max-gb 7 --duration 8s                       # J: natural sizes
    load --generate peak --max-gb 0.8 --duration 8s                     # K, with 20 ms in the network
    go tool pprof 'some-node:7401/debug/pprof/profile?seconds=10'

`$I` is the machine's number among `$N`, and `$ADMIN` is `--admin HOME` on the first. The first run loads the 12 million files,
which took 136 s, and the others go on from the tree that it left.
