# Trying sign-on, failover and the faster paths

Date: 2027-01-10. An independent test of what landed after `bf31d017`, on one busy machine. Its verdicts are model-labelled.
Sign-on was tried through its package, with a mock provider, and the rest with the real programs.

## What broke

| kind | test | cause | state |
| --- | --- | --- | --- |
| leak | `TestALentTokenDoesNotOpenALaterPrivateDirectory` | Only the moment of a trade was guarded, and a running token gets the keys of all that its maker may read | fixed |
| leak | `TestARuleDoesNotOpenAnotherRulesPrivateDirectory` | That fix deleted the guard. But the service's user must be a reader for all of its rules | fixed |
| leak | `TestALentTokenDoesNotOpenALaterDirectoryOfItsMakers` | As the first, where the service's user is named as a reader | fixed |
| wrong answer | `TestALeaverWhoseNameIsAWholeAddressStaysOut` | `user sync` took two names for one person, and a sign-on did not | fixed |
| stale answer | `rotated-empty-log-stops-growing-among-many-open-files` | All empty files have one hash | fixed |
| wrong outcome | `save-again-leaves-a-directory-empty-that-it-has-made-anew` | What was cleared is put back only at a free name. The recorder's `recovery` found it, with seed 4141, and `2f4f95cf` has it too | fixed |

A listing of over 1,024 entries also mixed two moments. Its rest now comes from the same version.

## What held

| area | what was tried |
| --- | --- |
| sign-on | Six enrolments that were cut short by a deadline, and a restart. One stopped outside the group, and was mended |
| failover | Three mounts with locks, appends, `--writeback` and `--stale`, under 11 pauses, cuts and kills. The recorder's `five`, twice, once with five one-way cuts, then `hostile`, `jobs` and the recorder of mounts, for 50 to 80 s each |
| a full window | Exactly 248 updates in flight: a killed client, killed nodes, a copied home, and a fork with `recover --save-again` |
| the ledger | Three random runs against a local tree, with paged trees, history that is cold after 1 s, a quota, and nine restarts or wipes each. Then every past state, `restore`, `purge` and `audit` |
| the upgrade | From `2f4f95cf` and from `bf31d017`, with work before and after, and a wiped node |
| edits and refilling | 3,700 small edits of one large file under locks from two mounts, on three and five nodes, with 54 faults, half of them wipes |
| vouchers | Imports of 8,000 files, with vouchers that are paused or killed, slow nodes, and a device that takes no vouches |
| listings | 15 kinds of change in the middle of one, in up to four modes of the mount. Lent attributes after `chmod`, `link` and a lock |
| `get -r`, `sync` | Kills, a full disk, no root, read-only folders and a hard link outside. 19 kinds of change between runs with nothing to do. Three streams with random reads beside them |

**Not tried:** a killed process of the sign-on service, a real provider, a client's loss of power, local disks other than this machine's and tmpfs, S3, and the peak.
The cache of tags was only read.

## Doubts

- The recorder's `disks`, with seed 31517, broke its time limits at a load of 600 on 32 cores: a node took 29 s to start, and repair did not end within a minute. One search for an order did not end either.
  It found no wrong answer. The same seed held at a load of 230. Starvation is the likely cause, but that is not proved.
- A `quota set` failed once, "because an earlier one failed", while its home's mount was editing a large file. An edit that races a new quota is void, and so is what follows it.
- After a kill with a full window, the next command prints 248 equal warnings.

## The window of 248

It weakens no promise. None of P1 to P10 names a number, and the nodes, the journal and `recover` already allowed for 256.
The threat model's edge is still "what was in flight". It is wider only for a program that has that many updates under way, and `Options.Window` narrows it.

## Changes of tests

Agreed: the new counts of a replay, the twin test of the tries, a model that joined the slow tier, a heading of an export, `ESTALE` for a listing that outlasts its version, and repair's upper bounds, which only fake time now judges.
Not agreed: deleting the guard of private directories. It is back.
