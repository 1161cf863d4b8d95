# Forks whose sides have different root keys

Date: 2027-01-08. Status: current, but sponsors have been [replaced](a-person-confirms-the-first-root-keys.md). Somebody who had not written [the charter](the-charter.md) tried to break it, as the servers with and without a stolen administrator's key.

## What was found

The random forests give every branch the same root keys. All the hidden forks lay outside that, and the first three need no stolen key.

| how | what happened | now |
| --- | --- | --- |
| The servers keep the first charter from Bob. The other side adds a node, and perhaps resumes. | Bob refused its notes and went on. After the resume his own were stale there. | an alarm |
| Each side's administrator is shown no charter, makes one and adds a node. | By the rules, each refuses the other's notes. | an alarm |
| One side adds a root key. On the other, a key that is still good signs for a node and a resume. | The first refused that charter as replaced, and its own note was stale. | an alarm |
| A thief changes only the base in a true request to resume. | It read word for word as the true one, and would have begun the generation on his branch. | the base is shown |
| A request has the last number, or the last generation. | It was accepted for signing. No charter or resume could have followed it. | refused |
| A thief enrols a new device's key, from its request, with his own wrap key. | `root claim` put that device in office before it failed. What was meant for it was wrapped to him. | refused |

## A note that cannot be judged

| option | why not, or why |
| --- | --- |
| It stops its reader until a server proves its head. | Any colleague can make one up. A stopped administrator cannot even revoke him. Not built. |
| A device with no charter finishes nothing. | It breaks every upgrade until `root init`, and tells the administrator on the other side to make a second charter. Not built. |
| Bring back admissions and endorsements for such file systems. | That closes all that is left below, and is most of what the charter deleted. Not built. |
| **The device that makes the first root keys signs them.** | 96 bytes, in a list that was empty. A reader checks that against its own policy, as it would have checked a new node. |

The first plan took a sponsor's word only from readers with no charter. But the new warning itself invites a second `root init`, so readers with other first root keys take it too.
That lets a stolen key in office raise an alarm, as it could before charters. It ends with the first resume, so it works once. A charter's sponsor cannot change, or a thief could give one to a file system that was founded with root keys.

For the third row no chain is needed: a charter counts if enough of the reader's present root keys have signed it. A replaced key still lends nothing.

## What is left

(Both have [since been closed](a-note-carries-its-endorsements.md).) `TestAThiefsFirstCharterHidesNoFork` and `TestNodesFromBeforeTheFirstCharterHideNoFork` are expected to fail. Both readers get an error, and neither an alarm. Endorsements found both forks, so this is a loss, and not inherent.
Every command warns until its device has seen a charter, but a thief's charter ends that warning too. Only comparing `root list` shows that.

## What held

Two administrators who run `root init` at once; a change of root keys in several amendments; `root init` under a thief's large rules, or beside an unusable wrap key; a claim under a name that is in use, or was revoked.
With real processes: a cluster of ee36c88 was upgraded and forked across `root init`, both sides had their alarm and recovered, and `root sign` obeyed both answers at a terminal.
Reading the code found no way to replay a charter or to bear another's. Keys that a thief has kept from the root keys are refused, as the tests of the escrow show.

## A second reading of the arguments

- **A fork across generations that ends with no alarm.** The later device must indeed go on. That the earlier cannot see the fork holds for today's headers, which name the policy by a chain of hashes.
  A header that committed to each device's key and number would show it the case of a number that is another's, in a note of the vector's size. So it is a limit of the format. That device finishes nothing either way.
- **Two stale notes.** Sound: two honest restores give the same notes, and a test shows that.
- **Copies of a home, and when a key was stolen.** Sound. Each rests on two worlds that the judge cannot tell apart.
- **Slow links.** Sound, given that a pick must be replayed within a minute. The two tests now demand that colleagues go on, and that the device catches up with no alarm.
- **Guesses of new names.** Not shown to be inherent. [The journal](bugs/former-readers-and-hard-links.md) itself withdraws the argument that a writer must show the old tag. What stands is a cost, so the test stays marked.

Two replaced tests had lost their case, since a thief can still do both on a file system with no charter: an administrator's device with an unusable wrap key, and a branch with no generation left. Both are back.
