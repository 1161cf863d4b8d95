# Freeing what a cache evicts

Date: 2027-01-08. Status: current.

**The problem.** Nodes keep every replaced file for the retention period, 30 days by default. A cache of 100 GB that turns over daily would
take 3 TB, three times over. It needs a shorter period of its own, and nobody else's history may get shorter by it.

**Options, weighed on paper.**

| option | why not |
| --- | --- |
| A second horizon for some directories | It needs its own marks and votes, and every defence against wrong clocks again. An epoch also mixes the updates of all directories, so it cannot go early. |
| The sweep skips old contents by path | Checkpoints are stored by directory and not by path, and each epoch would be judged by the policy of its time. |
| Any writer may mark a file | A writer could then put a version into the source tree that leaves no contents behind. |

**What was built.** The bulk of a cache is contents, so only contents go early. An administrator makes a rule *scratch*. A client that writes under it
sets one bit in the file's content. Apply refuses that bit anywhere else, and refuses to move anything out. The sweep marks scratch contents only
in recent states. It marks everything else as before, so a scratch file that shares blocks with an old version elsewhere frees none of them.

No clock has a part in judging the servers. When all nodes deny having a block of a scratch file, the client looks the path up again.
If the same contents are still there, that is tampering, and otherwise they have expired.

**What differs from the first attempt, in f39a399.**

| there | here | why |
| --- | --- | --- |
| The bit was 64 in `levels`. | 256 | Any writer could always sign 64 levels, so stored history might have decoded otherwise. 256 was malformed. |
| The policy stored whether any rule had been scratch. | A rule never ceases to be scratch, but is removed and made again. | No new field in a stored policy. |
| A file could be freed seconds after its eviction. | It is kept if the previous round's state had it, and that round is at least half a period old. | A build that has been promised an entry has 90 minutes to fetch it. |
| No block was freed within a day of its upload. | Three hours, as rounds are apart. | Open uploads now keep their blocks alive, so the day protected only finished uploads that wait for their update. |

**The price.** Eight times as many rounds, each at a quarter of a core, in a cluster that has a scratch rule. A count of blocks makes one more pass over the present
tree. A backup that outlasts a scratch file starts again from a newer state, with the blocks that it has, and fails after three attempts. The record of each write is still kept for the whole period.
None of these was measured at scale, and the tests run with rounds a second apart.
