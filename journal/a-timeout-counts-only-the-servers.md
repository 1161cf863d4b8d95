# A timeout counts only the servers

Date: 2027-01-08. Status: current.

**The problem.** A transfer that was stopped with Ctrl-Z for 35 s, or whose disk stalled, ended with "no answer from the servers" and exit code 3. The watchdog was one timer, which ran whatever the process was waiting for.

| option | why not |
| --- | --- |
| run it only while a request is out | a request includes the sync of the journal, and stays out while the process is stopped |
| start again on `SIGCONT` | misses a frozen container or virtual machine |
| start again after any late tick | a disk that is always slow would put the timeout off for ever |
| mark every call to the home's disk | they are all over the device, and the next one would be forgotten |
| **add the silence up in short steps** | chosen |

A step is an eighth of the limit, at most a second, and counts for at most twice that, however long it took. A transfer marks its own calls to the disk, which hold the count.
Once it is quiet, each step also syncs the home's lock file, so a stalled home stalls the count too. With silent servers and a slow disk the timeout is late, but it comes.

**The cost.** One small sync in each step of silence. A command on a disk that never answers never ends, like `cp`.

`compare` has a second watchdog in place of its two seconds, so it now [waits while the servers answer](bugs/compare-gave-up-while-servers-answered.md). `note` keeps the fixed bound: hostile servers must not be able to hold up a note.

## The cache gives way

The cache took 1 GiB of any disk, and the journal then had no room. A limit in proportion to the disk would not notice what else fills it. So the cache keeps 2 GiB, or half of a small disk, free,
at the cost of one `statfs` for each update and two for each cached block. `get` empties it if a file does not fit. The rings of recent saves take at most a quarter of a disk, and an input that waits for the home leaves an eighth, or 64 MiB.
