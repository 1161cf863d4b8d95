# Expiry that no single clock can hurry

2027-01-05

**The problem.** [Expiry](expiring-history.md) was designed against lying servers, and took honest parties' dates on
their word. One `ls` by an administrator whose clock was 31 days slow signed a seal that looked a month old, and a
minute later the nodes had deleted all history. So did two such users, or one node whose clock was 31 days fast. Every
other client then refused the horizon, and called honest servers tampering. Each was reproduced with a build whose clock is off.
Who found it was not recorded.

**What was weighed, on paper.**

| option | why not |
| --- | --- |
| Nodes refuse a structure whose date is far from their own. | A client with a wrong clock could not work at all, and a node with one would refuse everybody. |
| The leader dates each entry of the log. | That is one clock again. |
| Each node notes the calendar date of each epoch, and a majority decides. | It fails on a cluster of one node, and on nodes that share a bad time server. |
| Each node prunes by its own opinion alone. | Nodes would serve different horizons, and a snapshot could be void on some and not on others. |

**What was built.** A node keeps a count of its own running time, and the heads that it saw at 256 moments of a
period. It votes through the log for the newest head that it saw a period ago, and adds its calendar date. The median
of the sizes bounds the epochs in which marks are sought, and the median of the dates judges the marks. The majority is
of the policy's nodes, since the set of Raft's voters is no part of the state that the log drives.

The price is that every accident delays expiry. Time in which a node is down does not count, so a lone node that runs
for eight hours a day keeps 90 days. A cluster whose disks were mostly replaced, or that was restored from a backup,
expires nothing for one period. Counting downtime by the calendar would have brought back the node that restarts with a fast clock.

**Two wrong guesses.** Running time alone seemed enough, but a node with a fast calendar would still choose marks that
other clients find too young, so the date is voted on too. And the votes are on the present period, while clients go by
the period at the horizon. After the period is shortened, backdated marks could pass both. So the node that proposes a
horizon also holds it to the longer period by its own record.

**A client cannot know whose clock is wrong.** Marks that look too young mean a slow client or a lie. A horizon beyond
work that the device dated last week means backdated marks, or that its clock was fast when it did that work. Replies now carry the
node's date, in 6 bytes. If that explains the refusal, the error names both dates and accuses nobody. The date is not
proved, so it never makes anything acceptable. Recording the earlier of the two dates for the device's own work would have
ended the refusal by itself, but then servers could switch the defence off by claiming an old date.

**Other uses of the calendar**, found by reading:

- A clock that jumped forward and back left the last round of collection in the future, and no round came until then.
- With S3, a use of a block is an object named by the date on the node that made it. A sweeper whose clock was a day
  fast would have taken all of them for old, and could have freed a block that an update was about to need. The store's own
  date for the object now counts if it is clearly later. "Clearly" was two seconds at first, which a busy store can
  take over one request, and is now twenty. This is tested on the comparison alone, and not with a skewed store.
- On local disks, uses are counted in running time already. A node that restarts with a fast clock may free its copy of
  an unfinished upload early, and the fence then voids the update at worst. That was left.
