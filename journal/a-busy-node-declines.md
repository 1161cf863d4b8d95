# A busy node declines a request, and keeps the session

Date: 2027-01-08. Status: current.

**The problem.** At 3.7 times a cluster's capacity its goodput fell to zero, and stayed there for 25 s after the overload. A node with no room for one request ended the
session. That threw away all the requests that it had accepted, and the client sent them all again, to a node that was just as full.

**Options.** These were reasoned through, and only the last was built.

| | why not |
| --- | --- |
| end the session, and make resending cheaper | accepted work is still thrown away, and each try costs a handshake |
| stop reading the socket | it needs no new frame, and was the first plan. But vouches, renewals and releases then wait behind the request. If the requests that fill the node wait for those, nothing moves |
| drop the one request, and say so | chosen |

The frame names the reads, or the counter, with a pause and a reason in words. The node keeps only that counter, since later structures of the device are
already on their way and cannot follow. The pause doubles from 10 to 500 ms while it does not help. A client that reads nothing blocks the frame, and so
its own socket, which bounds the memory.

A reply that does not fit in its user's 48 MiB of unsent ones used to end the session too. It is now dropped, and built again once there is room.
