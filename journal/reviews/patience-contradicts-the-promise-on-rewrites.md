# The recorders' rule of patience contradicts the promise on rewrites

Date: 2027-01-09. Status: the rule is replaced, as the last section says.

Both recorders of mounts let a call fail only for a dead mount, a lost race for a name, its own lost lock, or a lost lease. They break no other rule. We changed neither of them.

## Which calls fail

| call | what the manual says, today and at c5aac43 |
| --- | --- |
| `close` or `fsync` of a rewrite with `O_TRUNC`, in `registers` and `beside`, that another machine's save has overtaken | If any program on that mount held a lock, "its version stays, and `close` fails with `EIO`". |
| Any change by any program, while another on its mount has a [lost lock](../bugs/a-lost-lock-drops-a-bystanders-writes.md) | "Nothing is saved through that mount." |

The manual's own "Patience" says only that calls wait while servers are away. So the rule asks for more than is promised, and for the opposite of two promises.

These are runs of one minute, with all workloads and faults, on a busy machine. Overtaken rewrites are counted in the mounts' logs. The rule excuses some of them for a lost lease.

| recorder | program | seed | violations | overtaken rewrites |
| --- | --- | --- | ---: | ---: |
| first | c5aac43 | 52101 | 29 | 12 |
| first | 939509c | 52101 | 11 | 14 |
| the project's | 939509c | 52102 | 25, and 374 of bystanders | 26 |
| first | the parent of 4ff61962 | 52103 | 13 | 11 |
| first | 4ff61962, with turns | 52101, 52103, 52104 | 3, 5, 170 | 4, 2, 0 |

## Why no `close` can succeed

Alice empties a file and writes `Alice`. A program on Bob's mount takes a lock. Another there, which is not related to it, writes `Bob` to that file and closes. Then Alice closes.

| | Bob's writer | her `close` may |
| --- | --- | --- |
| 1 | is a stranger to the lock | succeed, and the file then holds `Alice`: the last to close wins |
| 2 | is a worker, which the holder has asked through a socket | not erase `Bob`, which was saved under a lock after her last write |

Both mounts get the same requests in the same order, as no mount sees the socket. So an answer that is never an error must keep `Bob` in both, and count her rewrite as the earlier one. It could be put into the history before his.
But now let her write `A` only after she has heard by `ssh` that Bob is done:

| the file then holds | what is wrong |
| --- | --- |
| `Bob` | Her write began after his `close`, was confirmed, and no read ever shows it. [That was built](../bugs/an-overtaken-rewrite-is-ordered-first.md), with her version in the history, and was found as a loss. |
| `A` | Her truncation has erased two bytes that were saved under a lock after it. |
| `Aob`, as on a disk | It is no whole version. The recorders forbid that too. |

This holds even if each write asked the servers, so that its order were known. `TestARewriteThatWritesAfterALockedOneIsSavedOrFails` has the case, as "shorter".

Two shells' `>file` have such a twin as well. The shell's text and a log's first record with `RWF_APPEND` are both a write at offset 0 of a file that was saved empty. One must replace the other machine's text, and
the other must not (`rwf-append-to-an-emptied-log-replaces-anothers-record`).

## Waiting does not settle it

What is left is to keep rewrites from overlapping, which can lose nothing. In 4ff61962 an `open` with `O_TRUNC` takes a lock of the mount's own, and waits up to ten seconds for another's. That was undone:

- The wait needs a limit, since a program may keep its output open for days, or wait for the other one, as in `rewrite-fails-for-a-strangers-lock`. A paused mount loses the lock, and `put` takes none. So the errors became rarer, and no run held.
- Every rewrite costs two more updates. With seed 52103 the median write of a register, about half of which are rewrites, took 84 ms in place of 59.

## The rule that replaced it

Date: 2027-01-10.

A call may now fail for another program's lock only if its mount logs the loss of a lock during that call. If a `close` or `fsync` fails so, the bytes must be in a copy in `unsaved/`.
That alone did not hold: with seed 64101, 24 rewrites failed with no lost lock, for the reason above. So a rewrite is excused too, but only if the record has another machine's write to that file at the same time, and its bytes were kept.

The demand for copies found two holes. None of those 24 had one. Nor had one of 195 bystanders, which had written before the lock was taken, and so was fenced only at its save.
With both mended, seed 64102 had 337 bystanders and 18 overtaken rewrites in a minute, and no violation.
