# Dates, and the log of a tree

People know when something was right, and not in which epoch. A header has no time, since a node's word for it would be worth nothing. Updates and seals have their devices' times.

**From a date to an epoch.** Halving the history by the time of one update sends the search anywhere if that device's clock is wrong. So each step polls about 256 updates and seals, with the same weight for each user,
and the last poll is cut where it is contradicted least. With right clocks that is exact. The test has a user who is 1,000 hours off and makes three updates in five.
A user who works alone with a wrong clock still misleads it, so the command prints the epoch that it chose. The header's own date was no option: it moves only once there is a token, and in steps.

**Who changed what.** `diff` and a `log` of each file would miss all that came and went. Reading every update since the date costs as much as the whole file system's work.
`log -r` halves the stretch, skips each half at whose ends the directory is the same, and gives the rest to `watch`'s code, 1,024 epochs at a time.

## What stands in the way

Each halving opens an old state, which is slow once that is cold. A directory that changes all the time costs as much as reading every update. Neither was timed on a long history.
