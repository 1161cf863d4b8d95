# Pacing transfers by how small operations fare

Date: 2027-01-08. Status: current.

A client [kept to 350 MB/s](large-beside-small.md) whenever anybody worked. That is too little for a large cluster with room, and too much for a small one with several transfers.

Feedback from the client's own small reads had been tried. It cost 50 signed reads a second, and on one machine stayed near its floor.
A node already times its own stalls, and its items from proposing to applying, which covers the leader and the voters' disks. And a transfer already asked a node ten times a second
whether the cluster was idle. So the answer now has four values, at no further cost.

| the longest wait in 150 ms | the rate, at each answer |
| --- | --- |
| nobody works | no limit |
| up to 1.5 times the usual and 1 ms, and under 25 ms | rises by 15%, if it is holding the transfer back |
| more | moves to 350 MB/s |
| over 3 times the usual and 25 ms | falls by 30%, to 50 MB/s at least |

The usual wait is about the lower quartile of recent ones. A long transfer can drag that up, which is why there is the fixed 25 ms.
A node's answer says nothing of another owner's disk, but each question goes to a node at random.

The constants are reasoned, and not tuned. The effect on small operations' p99 has not been measured, as that needs separate machines.
