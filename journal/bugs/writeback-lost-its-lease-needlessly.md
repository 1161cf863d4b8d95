# `--writeback` lost its lease on a slow link, and to a reader

**How it showed.** On an uplink of 16 Mbit/s, one save by a colleague made most of a copy fail. And a paused mount lost its queued
work to a machine that only read.
A reviewer of the mount found this bug at commit 17496af.

**Cause.** The queue held up to 8 MB whatever the link, which took longer to send than a recalled lease lasts. And a reader's client
asks for shared leases by itself, which broke an exclusive lease that had run out.

**Fix.** The queue's bound starts at 128 KB, and follows what recent updates have saved in a quarter of a second. Nodes decline
a shared lease where another device's exclusive lease is in the way.

**Tests.** The scenarios `writeback-loses-work-on-slow-link` and `writeback-work-is-lost-to-a-reader`.

**Cost.** Less is deferred at first, and far from the nodes. Below a dead mount's lease, readers get no lease until somebody writes there.
A link that slows down suddenly can still cost the lease, as being cut off does.
