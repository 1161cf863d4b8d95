# A pause as long as the wait

Date: 2027-01-08. Status: current.

**The problem.** [One copy of a home saved nothing for 42.6 s](../reviews/checking-the-promises-with-pins.md), while its twin kept saving. The guess was that the twin's longest pause, 4 s, was too short.

To reproduce it, a near copy saved every 20 ms, and a far one made three directories in a protected one, over a link with a fixed delay. That showed two other causes.

- The pause began at 40 ms, and doubled once for each failed attempt. An attempt takes a far copy seconds, and it needed up to eight.
- A node ends the session of a copy that has lost its counter. Its reply had also reset the count of failures, so the next dial had 0.5 s again. At 600 ms, twelve dials timed out before each attempt, and used up any pause.

**Options.**

| | |
| --- | --- |
| Only raise the limit | It was hardly reached. |
| Pause until the other copy's update has ended | The copy that pauses would have to poll, or nodes need a second message. It needs a limit all the same, for a twin that has gone. Not built. |
| **Pause for twice as long as the twin has waited**, up to 20 s | Chosen. The limit is within a command's default timeout. |
| **Dial patiently for 10 s after a lost counter** | Chosen too. |

A busy twin can be in the middle of an update whenever a pause ends, which looked like no progress. With longer pauses that would starve the other side, so eight counters now count as progress.

Seconds for each of the three saves, one run each, at a load average of 70 to 105. A run was given up after 60 s.

| round trip | before | the longer pause alone | with patient dials |
| ---: | --- | --- | --- |
| 200 ms | 12.4, 1.6, 1.0 | 2.9, 3.1, 1.7 | 2.9, 6.5, 1.0 |
| 400 ms | 13.0, 9.0, 3.3 | 5.7, 5.3, 3.2 | 5.7, 5.7, 3.3 |
| 600 ms | none | none | 19.8, 5.5, 6.7 |
| 900 ms | not run | not run | 25.5, 22.6, given up |

**What it costs.** The near copy's longest wait was 3.3 to 9.2 s, where it had been 4. If a twin gives up, the pause that it has asked for still runs to its end.

**Left.** At 600 ms, the device took 13 s to get its first session, since its dials begin with 0.5 s. That is part of the first figure in the last two rows.
The recorder's run with the 42.6 s was not repeated.

**A wrong turn.** The first slow link slept in each write, which also limits the rate of frames. At 400 ms it saved nothing even with the longer pause.
