# A heap that seemed to grow with the number of jobs

Date: 2027-01-09. Status: not reproduced.

A review of the journal noted that [a node's heap](../building-tokens.md) had not levelled off after 100,000 jobs. That node had ample memory, so its log and caches were still filling.

`bench/jobs.sh -n 5000 -rate 300 -at-once 300` ran for ten rounds, on nodes that were told of a budget of 512 MiB, where those fill sooner.
The largest live heap after each round was 52, 71, 82, 92, 102, 96, 98, 96, 95 and 89 MB. Nothing was changed. A leak of under about 200 bytes a job would not have shown.
