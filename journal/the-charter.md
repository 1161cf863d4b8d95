# The charter

Date: 2027-01-08. Status: current. It replaces admissions, endorsements, lineages, certificates, refusals, deferred notes, introductions and appeals.

## The problem

Who may sign a head, who administers and which generation is current all lived in the history under judgement, and one online key could change all three. So each side of a fork had its own answer,
and a thief's branch looked like an honest restore. Six lists at the end of a note and four gossip services each traded a hidden fork against a false alarm. Eight tests of notes and gossip were still expected to fail.

## What was built

Root keys sign a charter: the root keys themselves, the administrators' devices, the nodes' keys and the generation. It can be checked with no history. [docs/notes.md](../docs/notes.md) has the rules.
[holding-the-root-keys.md](holding-the-root-keys.md) is about the keys and the commands.

### How a generation begins

| option | why not, or why |
| --- | --- |
| The charter names a head, and applies anywhere after it. | Servers can fork after that head and bring both sides into the generation. Notes written before are then stale to both. `BASED=0` and `BASE_COUNTS=0` in the model show the two halves. |
| It applies exactly at the head, and nodes pause. This was the plan. | Every read makes an epoch, so the pause lasts until the root key has signed. With a key that is elsewhere that is hours, across changes of leader. Not built. |
| An amendment freezes the file system, and the charter names that. | No work for nodes, but the same outage, and a stolen key could freeze. Not built. |
| **The charter names a new policy, its base, and heads under that policy are never stale.** | Nothing stops. Both sides can still enter the generation, but only if they forked under the base, and then old notes are judged. `resume` already made such an amendment to take rights back. It now always does. |

The price is that any other amendment makes a waiting signature useless, and that a resumer who is no administrator on the restored history needs two signatures.

### Who may submit one

The first idea was any device that the charter lists. But a charter that was signed and never applied would then let a demoted administrator back in. So a charter names one bearer, or none.
A bearer that is not enrolled has no session, and uses two calls of the archive. Its node checks its signature before the log has fixed its number. If another device took that number first, honest nodes
would have made a false epoch. So apply gives such a structure no place.

An administrator is one only if the charter lists its key too. The other choice was to demand that an amendment revoke all whom its charter omits. That needs the anchors of protected directories, which a bearer cannot read yet.

### A wrong guess, and a rule that was left out

- A floor of a later generation was first made to need its charter only if it was still later after recovery. A node could then sign a head for the generation to come, and block that recovery.
  `TestNotesOfManyMadeUpGenerationsDoNotPreventRecovery` caught it.
- The plan had a home with no charter finish nothing under a new node or generation. A thief on such a branch can bring a first charter with his own root keys, so the rule stops only honest homes that lag. It was not built.

### The model

[charter.pml](../model/charter.pml) was written after the code for notes, and not before as planned. It covers 626,786 states, and finds a counter-example without each of nine rules.
It first let the root key sign a charter that drops a node within a generation. Apply refuses that, but takes the same charter as the generation's first on another branch. So the signer must keep that rule too. Drafts do.

## Numbers

`go test ./internal/lab/hostile/branch -run RandomForest -v -forests 1000` draws 2,000 forests, half with a stolen administrator's key. The root key signs on any audited branch, some charters never apply,
and the thief carries others to branches that they were not meant for. As before, a pair is excused if a vector was made up and neither has heard of the revocation.

| pairs of notes | read at once | read late |
| --- | ---: | ---: |
| on one history, and told nothing else | 22,034 | not judged |
| forked, with an alarm | 23,377 | 9,889 |
| forked: the later generation says so, and the earlier is stopped | 25 | 4 |
| forked, and both stale after a resume on each side | 0 | 93 |
| anything else | 0 | 0 |

## Why the third row cannot be an alarm

A trial with bare notes left 23 such pairs. The test now allows that outcome only where the earlier device's counter is masked: its number is another device's on the later side, or a vector is made up.
The vectors then agree, and only the policies show the fork: the earlier one's is not among those that the later history has had.

- **The later device can see that, but must not stop.** An honest restore that cuts off an enrolment gives it the very same note. If that raised an alarm, one old note would undo every recovery.
- **The earlier device must stop, but cannot see it.** It has to decide whether its policy is in the later one's list. Notes are written before their readers are known, so a note would have to answer that for every version.
  That takes space in proportion to the amendments, which a thief can make as many as he likes. It was the lineage, with its limit of 8 MiB and the patches for what lay beyond.

So the later device says "forked" and exits with 4, with no alarm of its own. The earlier has a floor, finishes nothing, and gets its alarm from the first answer of a server. Where the earlier can see the fork itself,
the later says "stale" and exits with 1, as it always did. A proof made for one reader, against a root-signed hash of the list, would work over the network. It would be a seventh list, for a device that is stopped already.

The fourth row is [two-stale-notes-hide-a-fork.md](bugs/two-stale-notes-hide-a-fork.md). It now takes the root key on both sides, where it took a stolen laptop.

## What it costs

- A charter has 32 bytes for each node and administrator's device, about 70 for each root key and 96 for each signature. It is in every note and invitation.
- A removed node's key can raise an alarm through any listener, until a resume drops it. Appeals used to refuse that key, and so missed the fork of a thief who removed an honest node.
- Strangers learn a listener's head and charter.
