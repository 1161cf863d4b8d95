# Many open files, and large directories

Date: 2027-01-10. Status: current.

An independent test of growth found two costs of a mount that grew faster than the job. The figures are the mount's CPU, from one run each on a busy machine.

## Each reader was polled

`sendfile` asks for no size, so a mount looks at each file that has a reader, at least once a second. Each had a timer and made a read. With 6,000 open that took half a core, and without a lease it would be 6,000 reads a second at the nodes.

| option | |
| --- | --- |
| Skip a file while its lease lasts | A lease that nothing uses ends after 10 s, each of the device's own updates would have all files read again, and where others write there is no lease. Not built |
| Follow the history, as `watch` does | Costs in proportion to everybody's updates. Not built |
| **Read a path again only if its directory's hash has changed** | Chosen, from 16 files on. A quiet tree costs one read for each round, with or without a lease, and a change costs the watched entries of each directory on its path |

At first a file counted as unchanged by its hash alone. An independent test then rotated an empty log, whose successor has the same hash. So the ID counts too.

Five idle seconds with 6,000 readers now take 230 ms, which goes to listing their paths. A directory's hash only ever spares a look, so a false one could delay growth, and no more.

Calls also searched all handles for those of one file, or for those that write. A node now lists its own, and the table those that write.

## The first name cost a whole listing

| option | |
| --- | --- |
| Page by page, from one version | Deferred changes would have to be merged at each page, and under a lease each page's version checked. Not built |
| The first 1,024 entries, and then the others of the newest version | All that POSIX asks. But an independent test pointed out that a listing is promised to show one moment, and a rename in between showed both names. It was "List only the start of a large directory until a program reads on" |
| **The first 1,024, and the others of the same version once those have been read** | Chosen. The directory is listed again, and if its hash has changed, once more at the first listing's epoch |

While changes are deferred there is no such version, so all is listed at once. A program that reads all of a large directory pays for 1,024 entries twice, or for all if it changes the directory meanwhile.
100 looks at a first name take 560 ms with 3,000 entries, and 470 with 30,000.
