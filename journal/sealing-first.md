# Sealing before anything is reported

Date: 2027-01-05. Status: replaced by [pins](pins.md). Before that it had [become the default](bugs/a-fork-was-only-unproven.md).

## The problem

Two people on different sides of a fork should learn of it from one exchange of notes. That takes a seal from each,
and seals followed within two seconds. A script showed the gap: the servers forked Bob and kept back his seal, his `cat`
printed a stale file and exited with 0, and with the servers silent both notes gave "unproven".
Who found it was not recorded.

## Options

| option | outcome |
| --- | --- |
| Fail the command if its closing seal fails | On paper only. The stale bytes are printed by then, and a command that runs inside a mount's process has no closing seal. |
| Hold standard output until a seal | On paper only. It misses files that `get` writes, refusals, and whatever a later command adds. |
| Seal every operation of every client | A lone read takes 3.6 times as long (below). At the peak, reads are 20 times as many as updates, so it is only a setting. |
| Seal each operation whose context asks for it | Chosen. One line marks the context of every command that runs once, in its own process or in a host's. `Device.finish` obeys it, and no result is given out before that. |

Reads in protected directories always seal first. Operations that wait together share a seal, and hold up no others.

## What it costs

Three nodes on loopback, on a machine with a load of about 20 on 32 cores. Each figure is the median of three runs of
300 operations, one at a time (`go test ./client -run - -bench SealFirst`).

| | sealed later | sealed first |
| --- | ---: | ---: |
| a read | 0.9 ms | 3.3 ms |
| a read in a protected directory | 1.0 ms | 3.7 ms |
| a small save | 2.3 ms | 5.2 ms |

Whole commands, as medians of 40 runs in turn with commit 0cdb90b:

| | before | now | through a host, before | now |
| --- | ---: | ---: | ---: | ---: |
| `cat` | 27.5 ms | 27.3 ms | 19.5 ms | 21.1 ms |
| `put` | 34.9 ms | 33.8 ms | 20.5 ms | 22.1 ms |
| `put -r docs` | 42.6 ms | 50.6 ms | 30.7 ms | 38.5 ms |

A lone `cat` or `put` pays nothing, since it already sealed before it exited. `put -r` pays once for each step that
waits for the one before.

## A wrong guess

A link in a protected directory is rehearsed for one counter, and any seal can take that counter first. I expected eight
sealing readers to starve a writer on the same device. They did not: 50 saves took 0.60 s, against 0.53 s once seals
yielded to a rehearsal. Probably those readers fall into step and leave gaps. The rule stays, because nothing else bounds
the retries, and its test forces the race.

## What is left

A mount or a program, by default, still gives out a result up to two seconds before its seal. And a command that fails for
lack of a seal leaves its device unsealed, though it reported nothing.
