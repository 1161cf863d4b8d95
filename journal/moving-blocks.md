# Moving blocks: hedged reads, and one upload

A paused node accepts connections and says nothing, and it is the best owner of its share of all blocks.
With a plain timeout each of those reads would wait it out.

A read therefore asks the next owner after twice the usual time plus four deviations, and 2 ms. The call
that lost is left running, and its node is asked last until it answers anything. Five nodes in one process,
16 readers, 100,000 blocks of 2 KB, two runs each
(`go test ./internal/server/blocks -run - -bench Disks/small/get -benchtime 100000x`):

| | gets a second | p99 | slowest |
| --- | --- | --- | --- |
| all well | 148,000, 144,000 | 0.94, 0.93 ms | 5.3, 6.3 ms |
| one node paused in mid-run | 154,000, 131,000 | 0.84, 1.08 ms | 4.6, 6.8 ms |

Writes ignore that ranking and avoid only nodes whose calls failed. A node that was late once would
otherwise send blocks to stand-ins, for repair to move back.

A client uploads each block once, and an owner makes the other copies. Sending to all three owners would
save a hop but triple the load on the client's link, and clients would have to know about S3. It was not
built. One client put 465 and 611 MB/s, with all three copies on one disk, and got 1,930 and 2,410 MB/s.

Two first attempts were wrong, and were caught by reading them over. Rounds of calls gave up on silent
nodes and threw their late answers away, so on a slow enough link no call could ever win; calls now carry
over between rounds. And two rounds of denials, 5 ms apart, counted as proof that a block was gone. But a
block that comes through the Raft log can be named to a reader before its owners have applied that entry,
so denials now have to last for two seconds. Three owners that all answer, and all lag by more than that
while no other node has the block cached, would still be misjudged.
