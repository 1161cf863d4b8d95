# A lock waits for its updates

Date: 2027-01-10.

**The problem.** A fence names a hold. While the hold lasts, the state accepts an update under it, whatever ranges it has by then and whichever owner in the program has it. An independent test showed both: after [an unlock of one range](bugs/an-unlock-of-one-range-overtook-an-update.md), and after [a kept lock changed hands](bugs/an-update-landed-under-a-kept-locks-next-owner.md). A whole unlock was safe, since the hold goes.

| option | verdict |
| --- | --- |
| Put ranges, or a generation, into the fence | It changes what is signed and applied, and a kept lock has no structure to carry the generation. |
| Send renewals through the slow lane | One protected directory's wait for its turn would cost the device all its holds. |
| Refuse an update that was made before the change | It would fail a save under the ranges that stay, and cannot take back one that is signed. |
| **Wait before giving anything up** | Chosen. |

None of the first three was built.

**The rule.** `Lock.keepOnly` comes before any change that gives up a part while the hold stays. It first narrows what the owner may rely on. It then waits for the calls that have taken the fence and not yet handed their update to the device, and then for the device's unsettled updates with that fence. The first wait matters: an `Apply` can be waiting for another's lease, and submit again later.

**Cost.** A lock under which nothing was saved does not touch the device. Otherwise the check is one pass over what is in flight. SQLite's figures are in [the entry on the queue](a-queue-that-has-lost-its-lease.md#what-it-cost).
