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

Five idle seconds with 6,000 readers now take 230 ms, which goes to listing their paths. A directory's hash only ever spares a look, so a false one could delay growth, and no more.

Calls also searched all handles for those of one file, or for those that write. A node now lists its own, and the table those that write.

## The first name cost a whole listing

| option | |
| --- | --- |
| Page by page, from one version | The version must outlive the request, and may expire while a program holds the directory open. It must also be merged with deferred changes at each page. Not built |
| **The first 1,024 entries, and the whole directory only once those have been read** | Chosen. Names that were given are left out of the second listing |

POSIX asks that an entry which stays is given exactly once, and that holds. No name that exists at the second listing is missed. A program that reads all of a large directory pays for 1,024 entries twice.
100 looks at a first name take 560 ms with 3,000 entries, and 470 with 30,000.
