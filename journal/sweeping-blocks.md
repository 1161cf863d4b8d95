# Sweeping blocks without losing one

An uploader is told "I have that block", skips it, and then saves a file that refers to it. A sweep that
worked out the live blocks a moment earlier takes the same block for garbage.

**On disks**, each entry in the index has a time of last use. Answering "present" raises it, and freeing
checks it under the same lock. Writing those times down would turn every such answer into a synced write,
so they stay in memory, and a restart forgets them (see below).

Repair made this harder. If a repaired copy counted as new, two nodes could keep garbage alive by handing
it back and forth. If it counted as old, a node that alone had heard of a use could drain, and the use
would be forgotten. So repair passes each block's age along. The first test of that still passed with the
ages removed from repair's questions, since one fresh copy was enough for it; it now demands all three.

**Restarts.** At first a start counted as a use of everything, and a node's rounds were timed from its start.
A node that restarted daily then freed nothing, and since repair passed its ages along, neither did those that
share its blocks. But the age has two jobs. For safety it only has to reach back to the sweep's fence, and a
node never sweeps by a fence from before its start, so forgotten uses do not matter there. For slow uploads it
should reach back a day, and may be a guess: the time at which the pack was last written. The one place where
a forgotten use does matter is a node that gives its copy away, so that still counts its start as a use.

Rounds now fall at fixed times, the same on all nodes. That mends a second fault, found by reading and too slow
for any test with a short period to meet: with rounds a day apart and at different hours, the hourly repair
would hand each node back the garbage that it had just freed, for ever.

**Rounds out of step.** Fixed times are not enough when a round outlasts its period. With 12 million files and rounds due
every 5 minutes, they took up to 11, and repair made 3.4 million copies though no node was lost. To repair, a block that a
peer has just freed looks like one that it has lost. Three ways out were weighed:

- Do not repair blocks that have long been unused. But those are most live blocks.
- Hold repair back until the sender has made the same round. Then a wiped node waits for a round, which may take a day.
- Let the node that freed a block say so. Its verdict, "garbage unless used since this time", holds for every copy. This was
  built: it keeps 8 bytes of each name from its last four sweeps, and repair asks before it sends.

The sender gives the latest time at which it *may* have used the block, which is its own start if it has restarted. So doubt
costs a copy, and never leaves a live block short of one. In `TestRepairDoesNotBringBackGarbage` one node of three frees 290
blocks and loses one: repair made 291 copies, and now makes one.
Five nodes at a twentieth of the peak for 90 s, with a retention of 16 s and three nodes paused in turn for 10 s, made 4,674
copies before and 291 after, while they swept 16,500 and 13,900. That is one run each, and the 291 were not traced.

That run's disks also grew by up to 60% before they fell. A Pebble iterator keeps every table that there was when it was opened,
and a round's scans took minutes while compaction rewrote those tables. Long scans now take a new iterator each second. In
`TestASlowScanLetsOldTablesGo`, a scan of 4 MB held on to 4.1 MB of dead tables without that. Whether it explains all of the 60%
would take a run of that size to tell.

**A round that is missed.** A node that was down at the fixed time, or stopped in the round, waited for the next, so one that
restarts at that hour each day never freed a block. It now dates a file when a round is done, and makes up for one that is not.
It does not resume a round: what it had marked is in memory, and its verdict rests on uses that a restart forgets.

**In S3** the nodes share the objects and no lock, and we cannot count on a conditional delete. Going by an
object's modification time fails: a put between the sweep's look and its delete leaves no trace. So a user
first writes a marker, and then writes or finds the block. A sweep copies the block to a trash folder,
deletes it, and only then looks for markers; if there is one it puts the block back. Whichever way they
interleave, the user sees that the block is gone or the sweep sees the marker. Reads look in the trash, so
a sweep may die at any step. `TestAUseJustBeforeTheDeleteSavesABlockInS3` forces both cases on Ceph.

The price is two requests for each put, one after the other: a put of 2 KB takes 9.7 ms on a local Ceph,
against 1.2 ms on the nodes' disks. With 16 readers at once, one in a hundred small reads from that Ceph
took 100 ms. It is not the S3 library's retries, as it stayed with them off; the cause was not found.
