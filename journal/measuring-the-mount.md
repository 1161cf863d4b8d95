# What bounds the mount under leases

2027-01-05. [The table](../docs/mount.md#how-fast-it-is) misses most of its aims. This is what we found when we asked why. The counts
come from a build that counted and timed the kernel's requests, on a machine at a load of 50 to 240, so its times are rough.

## How it is measured

- **The tree is small,** with 1,146 files in 217 directories. With 2,750 files one run was not done after 330 s. As far as it got, on a
  crowded host, the ratios to the better peer were alike: 1.9 for untar, 1.8 for a clone, 2.4 for a checkout, 1.2 for `git status` after a remount and 0.45 when warm.
- **Distance comes from a relay,** `bench/far`, since our kernel has no netem. It delays bytes, and does not imitate TCP's slow start.
- **The script's own calls are not timed.** At first `cd` and a closing `sync .` were, and from afar each cost a round trip or more.

## Where the time goes

| | requests from the kernel | waits for servers |
| --- | ---: | --- |
| `git status`, warm | 2,875 | two updates for `index.lock`, and a few `stat`s of the directories above the lease |
| `git status` after a remount | 2,900 | about 165, of which 40 come before the first lease serves |
| Node, warm | 8,235 | about 10 |
| Node after a remount | 9,130 | about 450: 325 for contents, the rest for names |
| Python, warm | 3,373 | about 7 |
| clone of 2,750 files, by default | 24,000 | 5,800 updates, which take 18 of its 21 s |
| the same with `--writeback` | 29,750 | a few hundred |

We had guessed that warm reading would be bound by the client's checks. It is not: Node took half a second longer than on a local disk,
and the mount's handlers ran for 0.14 s of that. We put the rest down to the kernel's waking the mount, and then the program, for each
request. Only [a cache in the kernel](a-plain-mount.md) would avoid that, and we know of no exact one.

## Kept: idle workers

A worker that found no more requests used to end, so most requests ran on a new goroutine. Growing its stack was 15% of the mount's CPU in
the warm rows (0.26 of 1.77 s), and 8% with `--writeback`. Now up to 64 workers wait to be called again, and a profile of `git status`
(0.42 s of samples) shows none of it. We did not time the change apart from the others.

## Weighed and not built

- **Writing the device's journal into room set aside, with `fdatasync`.** A lone sync of 1.5 KB took 0.17 to 0.24 ms that way, against 0.32 to
  0.40. That is 0.3 ms of an update's 3, where untar needs to lose two thirds. And a power cut could leave a hole before a whole record,
  which the journal takes for damage.
- **One update for a file made with `O_EXCL`** (on paper). It would about halve untar and clone, and weaken the promise that only one machine wins a name.
- **Listing further ahead on a cold walk** (on paper). Even with no round trip at all, `git status` would only reach its warm time, which is just at the aim.
- **No flush when a file that was only read is closed** (on paper). It is a tenth of Node's requests, but that flush is how the mount
  learns to release a process's `fcntl` locks.

## The table of that time

The table has Forkguard (three nodes), GlusterFS 10 (replica 3) and MooseFS 3 (three copies, fsync on)
on one machine and one disk, taking turns at each row, with every result checked. The peers verify and encrypt nothing, and by default
trust their caches for a second. Small files are created, written, synced and closed. A warm row runs 2 s after the row
above it. `--writeback` is timed until everything is saved.

These are three whole runs at commit 0d6408f, about five minutes each, on a virtual machine of 32 cores that ran nothing else. Its host
had other tenants, which slowed the first run most. A cell is the median, with the worst in brackets.
Walks through paths have since become slower, as [the kernel now remembers no directory](bugs/a-file-in-place-of-a-directory-is-missed.md).
With all the fixes, writing a tree takes [two to three times as long](runs-before-pins.md#what-the-fixes-cost) as it did at commit 17496af.

| seconds | default | `--writeback` | GlusterFS | MooseFS | local disk |
| --- | ---: | ---: | ---: | ---: | ---: |
| write 2000 files of 1 KB, 1 thread | 7.42 (8.77) | | 15.31 (15.82) | 5.84 (8.61) | 1.13 (1.52) |
| read them after a remount, 1 thread | 0.86 (1.04) | | 2.04 (2.56) | 1.70 (2.23) | 0.048 (0.048) |
| write 2000 files of 1 KB, 32 threads, a directory each | 0.81 (1.04) | | 2.43 (3.78) | 1.48 (2.67) | 0.17 (0.22) |
| read them after a remount, 32 threads | 0.23 (0.30) | | 0.54 (0.75) | 0.37 (0.53) | 0.017 (0.022) |
| untar 1401 entries | 10.31 (13.48) | 1.73 (1.91) | 11.58 (16.15) | 3.74 (4.96) | 0.080 (0.24) |
| git clone, 1146 files | 9.16 (10.72) | 1.77 (2.06) | 8.84 (10.92) | 4.49 (6.39) | 0.31 (0.52) |
| git checkout, 358 files | 3.52 (4.00) | 0.71 (0.91) | 3.54 (4.38) | 1.62 (1.94) | 0.060 (0.067) |
| npm ci, 2372 entries | 6.19 (6.78) | 3.01 (3.56) | 7.32 (8.45) | 3.83 (4.05) | 1.97 (2.15) |
| git status after a remount | 0.41 (0.46) | | 1.24 (1.40) | 0.39 (0.45) | 0.012 (0.012) |
| git status, warm | 0.19 (0.22) | | 1.19 (1.40) | 0.37 (0.39) | 0.010 (0.011) |
| 20 ms away: git status after a remount | 2.86 (2.92) | | | | |
| 20 ms away: git status, warm | 0.32 (0.35) | | | | |
| go build with nothing to do after a remount | 0.91 (0.97) | | 1.66 (1.87) | 1.43 (1.46) | 0.11 (0.13) |
| go build with nothing to do, warm | 0.44 (0.51) | | 0.94 (1.02) | 0.85 (0.96) | 0.12 (0.12) |
| load eslint and express in Node after a remount | 2.26 (2.66) | | 4.08 (4.53) | 2.87 (3.35) | 0.40 (0.53) |
| load eslint and express in Node, warm | 1.64 (1.91) | | 3.37 (4.08) | 2.03 (2.51) | 0.43 (0.43) |
| load pip in Python after a remount | 1.34 (1.64) | | 1.49 (2.00) | 1.44 (1.78) | 0.46 (0.56) |
| load pip in Python, warm | 0.90 (1.13) | | 1.60 (1.71) | 1.18 (1.36) | 0.44 (0.69) |

By default, Forkguard reads these trees faster than GlusterFS, and as fast as MooseFS or up to twice as fast. It creates them about as fast as
GlusterFS, and takes 1.6 to 2.8 times as long as MooseFS. **Most of our aims are missed.** Below, each ratio is taken within one run, and
an aim counts as met only if it held in all three. The counts of requests are from [separate runs](measuring-the-mount.md).

| aim | ratio | | what bounds it |
| --- | ---: | --- | --- |
| **Half the better peer's time** | | | |
| `git status`, warm | 0.51 (0.56) | **missed** | 2,900 requests from the kernel, and two updates for `index.lock` |
| `git status` after a remount | 1.03 (1.06) | **missed** | about 165 round trips, 40 of them before the first lease serves |
| a build with nothing to do, warm | 0.51 (0.53) | **missed** | a request from the kernel for each `stat`, `open` and `close` |
| the same after a remount | 0.67 (0.67) | **missed** | the same, and fetching the files |
| modules in Node, warm | 0.81 (0.89) | **missed** | 8,200 requests from the kernel, one after another |
| the same after a remount | 0.79 (0.90) | **missed** | the same, and about 450 waits for servers |
| modules in Python, warm | 0.83 (0.90) | **missed** | Python itself: the local disk takes 0.45 of the peer's time. Then 3,400 requests |
| the same after a remount | 0.93 (0.98) | **missed** | the same, and about 200 waits for servers |
| **No slower than the better peer** | | | |
| writing small files, 1 thread | 1.14 (1.35) | **missed** | one update for each file: a round of Raft between two syncs of the device's journal |
| writing small files, 32 threads | 0.55 (0.58) | met | |
| reading them, 1 thread | 0.51 (0.52) | met | |
| reading them, 32 threads | 0.60 (0.63) | met | |
| untar | 2.72 (2.76) | **missed** | two updates for each file: `O_EXCL` claims the name, and `close` saves |
| `git clone` | 1.87 (2.04) | **missed** | the same |
| `git checkout` | 2.17 (2.23) | **missed** | the same, and a third to remove the old file |
| `npm ci` | 1.64 (1.67) | **missed** | two updates for each file, though several files at a time |
| **With `--writeback`, twice a local disk's time** | | | |
| `git clone` | 5.37 (6.19) | **missed** | about ten requests from the kernel for each file, one after another |
| `git checkout` | 13.51 (14.57) | **missed** | the same, with sixteen |
| `npm ci` | 1.66 (1.70) | met | |
| **From 20 ms away, twice the time nearby** | | | |
| `git status`, warm | 1.68 (1.82) | met | |

The mount's memory stays under the aim of 500 MB while 32 processes `stat` a million files: it peaked at 413 MB, and at 409 MB with
`--stale 10s --writeback` (one run of `TestMemoryWhileWalking`, which `PARTS=memory` starts).
[The benchmarks](runs-before-pins.md#with-leases-and-spot-checks) have a toolchain that 200 clients read, and traffic in which all is shared.

Large files, compiling and `--stale` were not measured again after leases came. At commit b85a80c, writing 2 GB took 6.9 s against
3.7 s on MooseFS (and 12.1 s in the build modes, for no reason that we know), and reading it 1.5 s against 2.4 s. `SYSTEMS` and `PARTS` choose those rows.
