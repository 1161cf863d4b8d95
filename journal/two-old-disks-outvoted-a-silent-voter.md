# Two old disks outvoted a silent voter

Date: 2027-01-09. Status: fixed for `data/`, and open for whole folders.

Found by an independent test of disk faults. Of a save's three holders, two came back on old disks and one came late. The cluster went on without the save.

**Cause.** A survey that does without a voter allows for one disk that is old without showing it, and no old disk showed it.

**Fix.** A node counts up a generation, first in `data/` and then beside its key: at each start, and every few seconds while the log grows. Data with a lower number has gone back,
and counts as a bad disk in every survey until the node has caught up. If all voters answer, they go on as before, since no better disk is to be had. It costs two small synced files every two seconds, off the path of a save.

A disk still goes back unseen if the key's folder goes back with it, or by less than three seconds. To allow for any number of those, every voter would have to answer after a power cut.
The survivors' disks are the same, byte for byte, whether a dead voter had a later save or not, so five voters with one dead would never start again. That case stays open.

**Tests.** `two-old-disks-lose-a-save-whose-third-holder-is-down`. `two-old-folders-lose-a-save-whose-third-holder-is-down` is expected to fail.
