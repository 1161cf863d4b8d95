# What only carries, paces or reports leaves the trusted code

Date: 2027-01-10. Status: current. **The aim of 45,000 trusted lines is missed, by about 3,400.**

**The problem.** After [the tasks had left the client](tasks-outside-the-client.md), `.ci/trusted` still counted 54,833 lines.
That entry guessed that no more than 4,000 could follow. It had looked only for code that no plain read or save runs.

## The test that each move had to pass

Could a bug in this code make a plain read or save accept a wrong answer, or let its plaintext out? If so, the code stays counted, wherever it lives.

Much code on the plain path passes that test, as `wire` always has. But it shared a package, a mutex and a `core` pointer with the verified memory, so a reviewer had to read it to find that out.
Each piece now has its own data, and is handed only what it needs. No logic changed, and no stored format lost its reader.

## What each step gained

Each figure is `.ci/trusted` before and after one commit, so the adapters that stay behind are already subtracted.

| new package, or one no longer counted | lines | why a bug there cannot pass a lie |
| --- | --: | --- |
| `blockrpc`, `stock` | 1,949 | The client takes a block only as a `format.Checked`. `stock` has no key, and returns no contents. |
| `task/history` | 1,399 | No plain read runs it. The device verifies each step, and the client decrypts. |
| `inquiry`, `trail`, `cache/folder`, and counting in `task/quota` | 805 | Nodes' word on themselves was never proved. What is read from the two kinds of file is checked afterwards. |
| `task/locks` | 663 | The device says how long a hold lasts, and the verified state judges a fence. |
| `pace`, `meter` | 563 | The batcher is generic, and so cannot look into a read. The nonce is drawn after it. |
| `demand` | 320 | It only wishes for leases. The device checks that it may have one. |
| `failover` | 250 | It reads no message, and no node is trusted. |
| the rest of `task/quota` | 207 | Its draft of the policy has the quotas and nothing else. |
| `archive`, and prefetching in `demand` | 186 | Answers and extra queries are verified like any others. |
| `access/fetched` | 143 | A client no longer links it. |

Only the last row makes a client smaller. The others make less of it matter to a plain read or save.
Whoever uses a lock or a log still relies on its package, and [the map](../docs/code.md#what-a-clients-safety-rests-on) lists each such feature.

## Blocks

`blockrpc` was counted for three calls of a hash function among 1,785 lines of placing, hedging and pacing. It must know whether a copy is good, so that it can ask another node.

| option | why, or why not |
| --- | --- |
| Hash again in the client. | It doubles the hashing of every download. |
| Pass a function that checks. | The carrier could still return other bytes than it had checked. |
| Return a value that only hashing can make, and that knows its name. | Chosen. It costs one comparison of two names. |

The carrier still owns the memory that it lends, as `wire` does. One that wrote to a buffer after the check would not be caught by the hash.

## What we looked at and left

- **`Client.FS`** uses only exported methods, but a bug in its symlinks would give a plain read the wrong file.
- **The text of a note** is verified once it is parsed, but a parser could pick another note out of a mail.
- **Audits** are on no plain path, but a resume signs the head that one has passed, and every device then accepts that.
- **Spot checks' sampling** looks like a heuristic, but a bug there checks nothing.
- **The planning of edits** decides which old bytes a new version keeps.
- **Code that only nodes run** is about 490 lines in `merkle`, `state` and `format`. It uses private fields, and to export those would weaken the rest.

## What stands in the way

About 48,400 lines are left: 18,200 in `core`, 10,700 in `device`, 13,800 in `client`, and 5,700 in the packages below those.

About 7,000 of them are reached only from administration, root keys, audits and recovery, by following calls from `client`'s exported names.
A package of their own would bring the count to about 41,500. We did not do that, since it would only relabel them:
they choose who gets a zone's key and which history goes on, so a bug there opens every later save to the wrong reader.

They could leave honestly only behind a small checker that holds each amendment against what was asked for before it is signed.
For a resume that checker would have to restate `carryover.go`, so it would save little there. It was not tried.
