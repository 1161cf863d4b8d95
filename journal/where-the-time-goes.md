# Where the time goes, at full size

Date: 2027-01-10. Status: current.

## The question

On one machine 4,000 devices share 18 cores, so their waits at the peak are mostly for a core, which real devices do not lack. It cannot hold 40 nodes and 12 million files either.
Where does the time go at Halyard's size, where each machine has cores to spare, and what gives way first beyond the peak or when the leader dies?
The smallest cluster that can say has the brief's 40 nodes, and 16 machines for the users, which is enough for five times the peak.
