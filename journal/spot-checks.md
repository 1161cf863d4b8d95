# Replaying epochs that are picked in secret

2027-01-05

**The problem.** The servers choose who vouches, so any two users who help them can make everybody accept a false state. Every proof
then holds and all notes agree. Only an audit found that, and somebody had to run one. The aim was an alarm within ten seconds at the
peak, for at most 5% more CPU.

**What was built.** A device picks each run of 32 epochs that it has jumped over with a chance of 4/N, where N is the number of
busy devices, and replays it. It draws only after its head covers the run. If the servers refuse the run, it stalls.

**Weighed on paper, and not built.**

| option | why not |
| --- | --- |
| Share the epochs out by a hash, so that each gets exactly two checks. | The servers would know which epochs fall to their helpers, or to devices that are away. |
| Fixed blocks of 32 epochs, checked part by part as they fill. | A request for the first part, or the lack of one, tells the servers whether the rest is safe to forge. |
| A fixed number of picks a second for each device. | Servers can make up empty epochs for nothing, and so thin the picks out at will. |
| Pick epochs by their weight. | The false one would be the lightest. |
| Count the enrolled devices, and not the busy ones. | With 1,000 of 4,000 at work, an epoch would get one check, and be missed 37% of the time. |

**Padding** shaped most of it. Any cap on picks that the servers can reach lets them bury a false epoch. So a pick is a range and a
chance, from which the next run is drawn when the last is done, and a padded jump costs its victims time but no coverage. The caps
rest only on what a device knows itself: how long it asked for nothing, and how long it waited. A real outage must not make thousands of
devices ask for old states, each of which a node has to rebuild. So a jump that was waited for longer than five seconds costs as much
as five seconds of history. Servers can use that, at the price of stopping everybody first.

**Counting the busy.** The first idea was that a device checks only while it was busy in the last few seconds. Servers could then pause
everyone for that long, and forge an epoch that nobody checks. A census now ends only when the device's own counter has risen by
three, so a pause prolongs it and changes nothing. A slow device has a long census, counts many others, and picks little.

**Nodes keep 4,096 epochs in memory**, and not 1,024. At the peak the old number was 1.3 s, less than a device may take to give up on a
paused node, so each failover would have had picks rebuilt from the disk.
