# How soon is a fork noticed?

Status: swapping notes is still there, but by default devices [report to listeners](reporting-to-listeners.md).

A fork shows only when two devices on different sides compare notes, and people will not remember to.
Long-running clients therefore ask one peer, picked at random, about every 10 s.

**Who to ask.** Addresses in the policy would make every laptop's move an amendment. A list from the
servers would let them introduce each device only to its own side. So each device is given a few addresses,
and learns up to 32 more from those that it meets. One round in eight goes back to the given ones, or a
colleague who works with the servers could fill the book with accomplices.

**What to send.** A sealed note gives a verdict with no server, but making one holds up the user's
operations. The automatic exchange sends the note as it stands. If that proves nothing, the other's head
is a floor, and the device has the servers prove it at once, so that the user's next operation seldom has to.

**Measured** with 1,000 real clients in one process, each with its own home, key and listener, all given
one and the same address. After 30 to 40 s the only node is stopped and copied, some clients are sent to the
copy, and one client on each side saves a file. Nobody else does any work. The time is from the copy's
start to the first alarm, on 32 cores that were busy with other work (load about 90):

| forked off | four runs |
| --- | --- |
| 500 of 1,000 | 554ms, 191ms, 250ms, 184ms |
| 1 of 1,000 | 2.622s, 2.547s, 1.733s, 5.405s |

    go test ./client -run Noticed -v -crowd 1000 -victims 1 -swap-every 10s

A lone victim is the hard case: it takes its own next round, at most 15 s away, or a call from somebody
else. Four runs do not show that tail. A larger side is found sooner, since 100 exchanges start each second.
None of the eight runs had an alarm before its fork.

A device with an alarm stops asking. Otherwise one victim would stop a colleague's work every 10 s, and
tell nobody anything new.
