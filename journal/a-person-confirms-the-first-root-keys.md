# A person confirms the first root keys

Date: 2027-01-10. Status: current. It replaces [endorsements](a-note-carries-its-endorsements.md), and the sponsors of [forks between root keys](forks-between-root-keys.md).

**The problem.** A file system that was founded without root keys gets them from `root init`, and servers can keep that from one side of a fork. Two mechanisms let a device judge such a note by itself:
an administrator's signature on the first root keys, and the amendments that put that administrator in office. Three tests showed that they could not be right.
Two forks raised no alarm, and an appointment that never applied raised a false one. [Each has a twin](bugs/notes-that-a-thief-could-have-written.md) with the same bytes and the opposite outcome, so no rule of the reader's could mend them.

**The cause.** A device trusts a new file system's root keys because a person brought it the id of the genesis, which holds them. Nobody had brought it the root keys of an upgraded one, and the mechanisms tried to do without that.

**Options.** These were weighed on paper.

| option | why not, or why |
| --- | --- |
| Refuse such a file system, and copy its files out. | It loses the history, and stored data must open in every later release. |
| Keep both mechanisms. | The three bugs stay, in code that a client's safety rests on. |
| Refuse all work until a device has been given the root keys. | Every script and mount of an upgraded team stops, though on honest servers the keys arrive by themselves. |
| Have a new invitation replace the root keys of a home. | A false invitation could then take over a device that has joined already, which it cannot today. |
| **A person gives each device one note of the administrator's, with `compare --trusted`.** | Chosen. It keeps no state, and a false note can at worst stop the device that is given it. |

"Consistent" means that the device's history is the administrator's, or must become so before it finishes anything. It then has her root keys for good, and is like a device of any other file system.
Otherwise it has its alarm at once, with no server.

**What it costs.** Before that step, four kinds of fork that endorsements or a sponsor turned into an alarm end with a refusal instead, which names the step. Each needs a node that only one side knows, and sides whose first root keys differ or are lacking.
They are never "consistent". The evidence of such an alarm convinces no third party, who cannot check the other side's node either.
In return, no administrator's key can raise an alarm any more, and a note shows no names. About 250 lines are gone from `verify`, `format` and `device`.

**A wrong guess.** Taking the note's root keys seemed to be all that was needed. But a thief who begins a generation on his own root keys made the true administrator's note stale, and `TestAThiefsFirstCharterHidesNoFork` failed.
So a generation sets a trusted note aside only if it began under the same first root keys.

**What stays.** A charter's first set may still hold one signature, and later charters must repeat it, since old amendments must replay as they did. Nothing reads it.
The flag also lets a person settle a fork under root keys that her side has replaced, which is otherwise a limit.
