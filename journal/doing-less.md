# Doing less for an operation

Date: 2027-01-08. Status: current.

**The problem.** With pins, the peak is [bound by CPU](timing-pins.md): 258 µs an operation in clients and 185 in five nodes. The aim is 220 together.
**The changes here do not reach it.** By their profiles they take about a twentieth off the clients, and less off the nodes.

All runs are `dev load --generate peak --no-leases --files 30000 --max-gb 0.4 --seed 7` for 6 to 14 s, on ten cores of a busy machine, with a load average of 30 to 120.
A throwaway build counted frames and could turn each change off. Trust the counts. CPU for an operation misleads there: the slower a run, the more reads share a reply.

## The count

Before any change, with 150 users at 0.15 of the peak, in the quietest run: 73,560 operations in 8 s, and a median read of 5.6 ms.

| for each operation | |
| --- | ---: |
| requests; replies | 0.60; 0.62 |
| signatures that clients check: receipts, new heads, vouches | 0.52 + 0.52 + 0.83 |
| the same in replays and spot checks | 0.34 |
| summaries sent; hashed | 9.8; 15.6 |
| the nodes' writes to sockets | 3.4 |
| of those, for Raft and for passing on vouches | 2.3 |
| for the further TLS records of large frames | 0.28 |
| blocks that a node fetches from another | 0.06 |
| garbage in clients, a quarter of it from AES-SIV | 29 KB |

An epoch took 34 messages between nodes, and vouchers replayed it 3.2 times, where three is the plan. Handshakes were few, except in overload: 600 users then began 1,100 to 1,800 sessions in a run.
With 500 users who read six times a second, the history held 1.9 releases for each save.

## What each change gains

| change | what it moves | before | after |
| --- | --- | ---: | ---: |
| **A receipt's signature covers the head that it extends.** | head signatures, for each receipt | 0.67 to 0.99 | 0.11 to 0.18 |
| | µs to check the node's signatures, for each receipt; six and seven runs | 43 to 56 | 31 to 43 |
| **No release while an answer is awaited, or in a short pause.** | releases that 500 users signed in 14 s | 7,066 | 1,170 |
| | those in the history, where nodes add their own | 7,829 | 5,136 |
| **Names are decrypted with a key that stays expanded.** | `BenchmarkDecrypt`: ns, bytes | 1,601, 1,104 | 150, 48 |
| | µs for an operation in `DecryptName` | 3 to 8 | 2 to 4 |
| **One write for up to four TLS records.** | writes for a frame of 64 KB | 4 | 1 |
| **Summaries are hashed once on the way to the base.** | hashed, for each that is sent | 1.75 | 1.32 |

The two rules for releases were not counted apart. The fewer writes did not show in the nodes' CPU.
Garbage fell from 29 to 21 KB an operation. With 500 users, signatures checked fell from 3.3 to 2.4.

**Together**, with 150 users, in four pairs:

| | before | after |
| --- | --- | --- |
| clients, µs | 265, 218, 192, 215 | 229, 209, 207, 204 |
| nodes, µs | 495, 342, 307, 354 | 408, 369, 351, 357 |
| requests for an operation | 0.61, 0.43, 0.29, 0.49 | 0.56, 0.47, 0.43, 0.53 |
| median read, ms | 5.6, 205, 675, 78 | 12, 110, 174, 31 |

So the total shows no gain beyond the noise. The first pair's second run also had the larger cache, below. One pair with 500 users went from 242 + 306 to 272 + 385 µs, with tests running beside it, and 1.6 times the epochs.

**Why a head may go unsigned.** A node's signature is never a reason to believe a head. It makes a lie provable. The receipt is signed, its history holds the accepted head, and it has the same policy.
So it serves in every piece of evidence: a spot check's, an audit's, a false state's, and a conflict of policies. A head that goes into notes with its vector still needs its own signature,
and since the vector may come in a later reply, so may that. Sending the signature and checking it only when it is needed would not do: a node could send a false one, and spoil the evidence.

**What fewer releases cost.** A device that has been pausing for less than a second keeps its last pins for a second, not 0.3. A busy device's stay that long anyway.
Spot checks count busy devices by their releases, so fewer might have meant many more checks. They did not: 3.6 and 3.9 for each epoch in overload, and 5.0 and 4.4 with 500 users.

**What faster names cost** is 50 lines of RFC 5297 of our own, around Tink's CMAC. Tink still encrypts, and a test holds the two against each other at every length.

## Fewer epochs

([The pace has since changed](the-pace-of-epochs.md).) The pace is now 2.5 µs for each device at work, not 1, and still at most 4 ms. That halves the epochs of 1,000 devices. It adds about 0.6 ms to a read and 1.2 to a save, which is computed and not measured.
With 300 users at 0.06 of the peak, and the pace forced to 2.5 ms, in three pairs:

| pace | epochs | nodes, µs | clients, µs | median read, ms |
| --- | --- | --- | --- | --- |
| 1.3 ms | 3,149, 2,273, 2,267 | 944, 707, 723 | 447, 346, 357 | 7, 20, 27 |
| 2.5 ms | 2,057, 1,857, 2,056 | 820, 615, 786 | 415, 326, 379 | 11, 18, 10 |

Two pairs of three gain 13% in the nodes, and [an earlier one](pins-at-the-nodes.md#what-each-change-gains) gained 18%. It is a trade, which these runs do not settle.

## What lost

- **Tables of our own for checking signatures** (1f2cecc6). The library's take constant time, which a check does not need, so ours added 96 points in place of 128, and read a quarter of the memory.
  A check took 22 µs against 17, and a table 183 against 106. The library adds with vector instructions, and does not export them.
- **A cache of 256 MB for small blocks**, not 32. Fetches between nodes fell only from 4,152 to 3,536, probably because most are a block's first in so short a run.

## What bounds it

No part is large. In percent of the clients' CPU, with 150 users: vouches 13, system calls 11, the node's signature 7 to 10, witnesses 6, allocation 6, spot checks 5, batches of signatures 5, and signing 4.
A lone read needs three checks and one signature, about 70 µs at best, and half of the peak's reads are lone ones. That is already over half of the floor of 60 µs an operation.

Not tried:

- Twelve of an epoch's messages are followers telling each other what they have synced. Without them a commit takes one hop more.
- In overload vouchers are replaced for being late, and an epoch is replayed 8 to 12 times.
- Nodes still order a release each second for each device that reads. Fewer would mean more pins for a returning device to fetch.
- A large read could go to an owner to which the device is already connected.
