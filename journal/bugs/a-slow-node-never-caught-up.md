# A slow node never caught up

**How it showed.** On a machine that was short of processor time, the log's fault tests failed by chance. A node that had been cut off or restarted stayed
at the same entry for 30 seconds, while the others went on. Any node that is a megabyte behind, and receives less than about a megabyte a second, could do the same for good.
A run of [CI on a busy host](ci-failed-on-a-busy-host.md) found this bug.

**Cause.** Small messages passed, and large ones were slow. Three fixed timeouts then always fired before the first large message had arrived, and each new try began from the start.

- A node that opens a feed waited one second for the first portion, which held up to 1 MiB of entries, or one item of up to 24 MiB.
- A leader gave up its link to a voter if a megabyte was not confirmed in two seconds. Raft also sent that megabyte again after each heartbeat, 20 times a second,
  and the copies took what time there was.
- A leader that needed that voter resigned after eight seconds without a commit, and the next term voided the entry that was on its way.

The race detector made large messages slow. It unmaps its record of each large allocation, and every page that is faulted in again interrupts all other processors,
which takes long when their host has taken them away. A small program copied 18 MB a second so, and 57 with the record cleared in place.

**Fix.** A feed's first portion has no entries, and each later one has twelve seconds, as before. A link whose large frame timed out allows four times as long for bytes, up to 64 times,
and less again once they pass quickly. A repeated append goes without its entries. A node waits twice as long before each further resignation, until something is committed.
CI has the race detector clear its record in place.

**Tests.** `TestANodeCatchesUpOverASlowConnection` gives a node of the simulation 200 KiB a second. Without the fix each of its schedules ends in a status that the fault tests had shown.
`TestALargeEntryIsCommittedOverASlowConnection` shows the resignations. With their connections slowed to 300 KiB a second, nine of the log's fault tests and their cases failed before the first two fixes,
and two after: one by those resignations, and one because its load was more than such a connection carries.

Three changes to existing tests. The function `stuck` gave a node five seconds to stop being ready, but a node counts in ticks, which stand while its process does. It now also waits for three seconds of ticks, and watches for saves all that time.
`TestTheOldProcessOfAMovedNodeNoLongerCounts` compared two nodes' `Status`, but a save returns just before the leader's shows it, so the two could be equal.
It now asks whether the old process has applied that save. And the simulation, which took most of the package's time under the race detector, is skipped with `-short`. The plain run has all of it.

**Cost.** One more small frame for each feed. If a first append is lost, its entries come one round trip later. After a timeout, a link that breaks with much data on it is given up later: for a megabyte,
after 3.5 seconds instead of 2, and after 34 at worst. No format or message has changed.
