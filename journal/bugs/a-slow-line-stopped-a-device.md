# A slow line stopped a device for good

**How it showed.** On an uplink of 1.5 Mbit/s, `put -r` of 1.4 MB of small files never ended, and every later command waited behind it.
On a slow downlink a large listing never arrived, nor did the epochs of a colleague's bulk load.
A reviewer of accidents with honest servers found this bug at commit 17496af.

**The cause.** A device gave up a node after at most four seconds without a whole frame, and the next node began that frame again.
And a node sent no beats until a request had wholly arrived.

**The fix.** Each 16 KB of a reply now counts as a sign of life, and a node sends beats while a large request is arriving. The limit on waiting for an answer
grows by the time that the frames under way need at 64 KB a second. A node could abuse that by trickling, so the first node that is too slow is still
given up, and the device is patient only for a minute after that.

**The tests.** The scenarios `slow-uplink-wedges-the-device`, `slow-downlink-never-gets-a-large-reply` and `colleagues-bulk-load-locks-out-a-slow-device`.

**The cost.** On a slow line, the first large frame is begun twice. After one slow node, a second that trickles can hold the device for as long as its frame takes at that rate.
