# A note carries its endorsements

Date: 2027-01-08. Status: replaced by [a step that a person takes](a-person-confirms-the-first-root-keys.md).

**The problem.** On a file system from before root keys, [two forks](forks-between-root-keys.md#what-is-left) ended with an error on both sides, and both worked on.
The reader could tie the signer of a true head to nothing that it knew.

**Options.**

| option | why not, or why |
| --- | --- |
| Take the head on its author's word. | [Built and undone](a-head-on-its-authors-word.md): any colleague could frame the servers. |
| The author refuses a history that others could not check. | Until the thief's charter, that history is what an honest team makes when it replaces its founder's laptop. |
| Call it inherent. | It is so only for a bare note. The author has the amendments that tell the two cases apart. |
| A note carries all amendments up to the first charter. | Simplest, but by estimate over 1 MB for 4,000 users, and every name, in each note. |
| **It carries only those that its nodes or its first charter rest on.** | One amendment if the founder ran `root init`, and at most two more for each successor in between. None where there were root keys from the start. |

That brings back one of the six lists that the charter replaced, for upgraded file systems alone, in about 200 lines. The trust is the sponsor's: an administrator whom the reader has in office, until the first resume.

**What needed care.**

- An amendment's place is not signed, so a reader cannot tell by its hash that it has had an appointment already. A dismissed administrator could replay his own. The reader therefore takes from its own amendments who has ever been in office.
- A thief can pad his amendments beyond what a note holds, as he did with lineages. The author knows that, so the alarm is the author's. `root init` by somebody whom he did not appoint makes the list short again.

**What is inherent.** Let each side's new node rest on a key that the other side has revoked. Carol then gets a note that goes back to a revoked key. In a second run the servers are honest, and the thief of that key builds the same branch
at home, with a colleague who signs the note. Carol's home and her note are the same in both runs, and the servers can answer her alike. She must go on in the second, or a revocation would not end a thief's power to stop the team. So she goes on in the first,
and the same holds for the other side. `TestEndorsementsByAKeyOutOfOfficeStopNobody` is both runs at once: the verdict is an error, and never "consistent". After the first resume the same argument covers keys in office.
