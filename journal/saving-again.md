# Saving again without destroying anything

2027-01-05. Replaced in part: changes are no longer [repeated one by one](saving-a-state-again.md).

## The problem

`recover --save-again` judged by clocks alone: whatever was older than the cut-off change could be replaced. Two scripts
broke that. An editor's save (`mv f f~`, write `f`, `rm f~`) moved a colleague's newer `f` away and deleted it, because only a
rename's target was looked at. And a version that was saved again got today's time, so it beat a newer one whose owner
recovered later. A third case needs no script: on the other side of a fork, a version can be older and still never seen.
Who found it was not recorded.

## What may be replaced

| option | outcome |
| --- | --- |
| Look at a rename's source too | On paper only. It mends one script, and still deletes older work from the other side of a fork. |
| Never replace or remove anything | On paper only. Every edited file would leave a `.cut-off` copy, and no removal would be repeated. |
| Record what each save replaced | On paper only. A save is blind: it would take a read before each, or a larger result in every epoch. |
| Replace what was there at the last save that survived | On paper only. A device that had saved nothing could replace nothing. |
| Replace only what was there before the split | Chosen. |

A version was there before the split if it is at the head that the administrator chose, and the vector that the device had
on its own history counts it and the directories above it. That takes no clock and costs nothing until a recovery. A home
that was restored along with the servers uses its counters again at once, so a change time after the save still means doubt.

## Who gets the name

A version that is saved again carries the time of its first save, cut to a whole millisecond. A later recovery reads that
as "cut off too", and takes the name if its own is newer. The other version moves to `NAME.cut-off`. An extended attribute
would be a plainer mark, but later writes keep attributes, so it would outlive the version. One new file in a million has
such a time by chance. It is then moved aside only if its writer's clock is also behind the cut-off save, and it is kept.

A rename whose source now belongs to somebody else becomes a copy of what was there at the chosen head.

## The check

The campaign's rollbacks run random histories of writes, renames, removals and editors' saves by three users, restore a backup,
let a fourth user work, and recover in random order. The old code failed on all four clusters within two histories each: it
destroyed other people's versions, and refused small files for want of a second `.cut-off` name. The new code passed 100 of 100
at its first run. Another seed passed 978 and failed one, which was the oracle's mistake: the version was in the log of a `.cut-off`
name that had come and gone within one recovery, and the oracle read only the logs of names that it had seen. It now reads those
that `recover` reports too.

## What is left

No device can know that a colleague moved a file away before it saved under that name again. If Bob saved a file, Carol
renamed it and Bob saved that name again, all cut off, then Bob's first version ends only in `forkguard log`. The same can happen to
an old file whose directory Carol renamed. The oracle demands those in a log, and all else in the tree.
