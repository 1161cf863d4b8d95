# A `found` that failed could not be repeated

Date: 2027-01-05. Status: current.

**How it showed.** The disk for the genesis was full, and `found` failed. Run again, it said that the device already belonged to a file system, whose genesis nobody had.
A reviewer of accidents with honest servers suspected this bug, and a [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** The home was pinned to the file system before the genesis was written.

**The fix.** The genesis is written first (`client.FoundKeeping`). If the program is killed in between, remove that file and found again.

**The test.** The scenario `found-on-a-full-disk-can-be-repeated`. The fix costs nothing.
