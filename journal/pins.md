# Pins: every fork is proved, and no result waits for a seal

Date: 2027-01-08. Status: current, but [touch lists](touch-lists.md) have replaced bases. It replaces [quick reads](quick-reads.md) and [sealing first](sealing-first.md).

## The problem

Sealing first made two notes prove any fork. But each result then waited for a second ordered round trip, and each read put a signed structure into the log, for all nodes to store and vouchers to replay.
At the peak, the p99 of reads went from 12 to 95 ms, and with 4,000 users from 26 to 301.

A seal does one thing for a note: it leaves a mark on the device's own branch, which the other branch lacks. Pins turn that round. The **nodes** promise the mark, in the reply that carries the result,
and a branch that lacks it convicts them. [spec/protocol.md](../spec/protocol.md#pins) has the rules, and `model/pins` searches small cases.

## Simpler designs that fail

Each was found on paper or in a model, before any code.

| design | what goes wrong |
| --- | --- |
| Keep quick reads, and pin their heads. | Servers put one made-up epoch, with the old tree, on top of a finished save. The read is stale, and all roots agree. Hence the base, which a summary shows and which cannot fall. |
| A save finishes once it is vouched for. | Honest reads would miss it until the base has passed it. |
| A voucher reads at its own head, which is beyond the base. | It shows a save that a later read elsewhere misses. |
| A later read ends a pin. | An old note raises a false alarm, and a colleague could keep a receipt to frame the servers. |
| A higher counter ends a pin. | A counter does not say what its view was. Hence `seen`. |
| Pins expire. | Either old notes raise false alarms, or servers fork an idle device and wait. |
| A read signs the newest head in memory. | After a power cut, servers fork the device below that view, and order the read as its release. |
| Revoking a device ends its pins. | Its fork is hidden on the branch that revokes it. They stay, at about 36 bytes each. |

## Choices in building it

**The header says its own form.** The plan was a new version of apply. But only an administrator can raise that, and a file system with no root keys cannot pass version 3. Nodes and devices would have needed
the old path beside the new for as long as anybody waited. So a new header starts with two bytes that begin no integer, nodes make no other, and no history may return to the old form. An old header counts
as its own base, with an empty tally, which is all the migration that a cluster needs. The genesis keeps the old form, so every new cluster runs that code.

**The upgrade hid a fork**, as the model showed. A device that sealed before it and has had no receipt since is found only by its counter, and a colleague who only reads never gets a new vector.
Three rules close that: the first receipt comes with the vector; a later head of the old form contradicts an earlier one of the new; and a home shows its last old vector until it has a receipt.

**One receipt and one state for a reply.** All its reads are answered at the base of the largest receipt, which never shrinks. So the state that a device is shown never goes back, which chains and the cache under leases assume.
`Accept` returns no read or save that lacks a receipt, so the device has no rule to forget: it syncs, and gives the result out.

**The header hashes an epoch's drops, not only its releases.** Otherwise anybody could change the drops of a true epoch, and show it as evidence of a false one.

**The roster.** After a restore, one device number can be two keys', and the later one's counter and `seen` then cover the earlier's. A header now commits to the list of keys, so the earlier device has its alarm with no server.
Any reader may be the one, so the note must hold something for every device. It holds 12 bytes, and only once there has been a resume.
In 4,000 random forests (`go test ./internal/lab/hostile/branch -run RandomForest -v -forests 1000`), half of them with no seals, all 47,566 forked pairs of notes that were read at once gave an alarm, and none of 43,359 honest ones.
Before pins, [25 of 23,402](the-charter.md#numbers) ended with "forked" and no alarm.

**Jobs** that never enter the policy can take reusable numbers from a high range, since the arrays are sparse. Setting a finished job's `seen` to the present size would free its number, but the model shows that this hides
even a sealed job's fork from a colleague who only reads. So nothing ends a pin yet but its device's own signature.

## Doing less in the core

Each row is one change by itself, from `go test ./internal/core/format ./internal/core/verify -run - -bench .` on a shared 32-core machine, with a load average of 30 to 130. Times are in µs.

| change | benchmark | before | after | |
| --- | --- | ---: | ---: | --- |
| The vector is a tree of pages. | seven counters rise, of 4,000 | 24-26 | 18-19 | kept |
| | of 40,000 | 265-277 | 25-32 | |
| Tables for the keys of the node and the vouchers. | a lone read with a new base | 152-179 | 99-120 | kept |
| A receipt's history is extended from the last receipt's, not from the accepted head. | a read while the base stands still | 102-114 | 34-42 | kept |
| One batch for the signatures of all of a reply's epochs. | eight epochs of seven saves, on one core; best and median of ten | 2,645 and 3,124 | 2,293 and 2,608 | kept |
| Those epochs are applied side by side (f3d1da55). | the same | 2,293 and 2,608 | 2,624 and 3,262 | undone |
| | on six threads | 2,029 and 3,040 | 3,219 and 3,680 | |

The last row had no idle cores to gain from, so it shows only the cost. Try it again if a voucher cannot keep up.

The tables compute `[S]B - [k]A` with the library's fixed-base tables, and accept if that encodes to `R`. That is the equation without the cofactor, which implies ZIP 215's. Whatever they do not confirm goes to the plain check,
so all parties still agree. They handle no secret.

**What bounds a lone read** is its four signatures: the receipt's, the new base's, and two vouches. They are three quarters of its check. The base's could be left unchecked until it becomes evidence, which would save about 20 µs.
That was not built, since audits and spot checks would then have no signed head but one that nobody has vouched for.

**With 4,000 users**, in one overloaded run at 0.15 of the peak on a busy machine, `Accept` was a third of the clients' CPU, and batches of signatures 14% more. Hashing summaries was 8% of the whole, and adding tallies 5%.
A third of that hashing is done twice, when the base is behind the new head. Nothing in the core is large by itself there. What grows is how many summaries, tallies and epochs an idle device is sent.

## What it costs

- The core has grown by about 1,500 lines. Quick reads and their second witness were only about 200.
- A header has up to four more hashes. A reply has 33 bytes for each epoch since the device's last, or a new tally if that is shorter.
- A save waits for vouchers, and for one more epoch.
- Honest notes are "unproven" once the older one's pin has ended, unless it is sealed. So a device still seals when it is asked for a note.
  That was not enough: every command ended its pin as it exited, so with the servers down two honest notes were "unproven". In a team of up to 64 devices the last pin now stays, which costs 2 KB in all and saves the release.
- One read by a copy of a home, on the other side, now makes a fork "unproven". It took a seal before, but every read had one.
  So in a small team a home that finds itself copied still seals its first result, which leaves a mark that the original cannot cover.
- A device that is killed leaves its last pins until it returns.
