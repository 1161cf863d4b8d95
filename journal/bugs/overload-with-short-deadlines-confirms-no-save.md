# An overload with short deadlines confirmed no save

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of overload. A client 200 ms away offered three times its capacity, with deadlines of 2 s. After 8 s no save succeeded, though the nodes applied 295 a second.

**Cause.** The window gave each free place to the oldest waiter, whose deadline was about to pass. Deadlines also capped the backlog, so it never grew for five seconds, and nothing was shed.

**Fix.** A waiter that has used a quarter of its time, and has less than twice the window's target left, gives way to all others. Those that gave way get spare places, the newest first.
A short deadline also narrows the window, since the queue at the nodes alone could outlast it. Refusing such calls early was not chosen: a burst or an outage must cause no refusal.
The cost is that calls with short deadlines are no longer served in order.

| one run each, on a shared machine | offered a second | succeed a second |
| --- | ---: | ---: |
| that client, before | 708 | 0 |
| that client, now | 848 | 292, and none ends as "may apply" |
| `overload.sh PROGRAM 0.5 30`: 100 users, no short deadlines, nodes with 15% of a core | 31,500 | 9,900; 4,800 in the worst second |

In the last, calls were still refused for 2 s after the load had ended.

**Test.** The scenario of this name. `TestAnOverloadWithDeadlinesKeepsItsGoodput` demands 90% of a model's capacity, for deadlines from 0.2 s to a minute.
