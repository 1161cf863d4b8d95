# One function decides when a result is given out

Date: 2027-01-10. Status: current.

**The problem.** Whether a verified result could be shown was spread over 14 methods of the gate, two settings and a value in the context, and each of them also took locks or waited.
The simulator had its own copy of the rule, so it could not notice a mistake in the device's. In the [last mutation run](mutating-the-client.md), 44% of the mutants of `device` survived, and 2% of those of `verify`.

**What was built.** `delivery.Device.Next` takes how a device stands (eleven booleans and three sizes) and a result, and returns the next step: wait for something, record, seal, sync, deliver or fail.
The gate fills in the facts under the device's mutex, takes the step, and asks again. The simulator does the same.

| option | why, or why not |
| --- | --- |
| A predicate, "may this be shown now?" | It starves. A busy device's receipt is always ahead of its disk, and holds can be broken without end. So a result carries the last step that was taken for it. |
| The whole device as a state machine with events and effects | Not built. It means rewriting about 5,000 lines while the protocol was changing, and most of those choose nodes and pauses, which no promise rests on. |
| **Steps, from a function of facts** | Chosen. It adds no goroutine. A reply's reads are still recorded together, and each caller then waits for the disk with no mutex. |

**What it shows.**

- The function is small enough to try every input: 330,000 cases, against a table that states the rule of each step by itself.
- With the step `Sync` taken out of the function, the simulator fails at seed 257: two devices that finished on different branches hear "consistent". Before, no change to the gate could fail it.
- All 38 mutants of `delivery` are caught, by its own three tests. The rest of `device` was not mutated again, and has probably not improved.

**One change of behaviour.** With `sync saves`, the outcome of a lock's or a lease's take now waits for the disk, like that of any other update. Its term did so already.

**What it does not cover.** The simulator has no jobs, holds, spot checks or overdue seals, so it takes only the steps for notes, the record and the sync.
The facts are still gathered by code with clocks, and the audience still reaches the gate in a context, since `client.SealFirst` is public.
