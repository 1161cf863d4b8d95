# A head on its author's word

Date: 2027-01-08. Status: built in 230e803d, and undone. See [the end](#why-it-was-undone).

## The problem

[Two forks](forks-between-root-keys.md#what-is-left) on upgraded file systems ended with an error, and both sides worked on. In each, the reader could tie the signer of a true head to nothing, and dropped the note.
An exchange should end in proof, an alarm, or a device that finishes nothing.

Without the other side's amendments, the reader gets nothing that the note's author could not have made up alone. So any rule that stops the reader lets that author stop it. What can be chosen is who, for how long, and the way out.

## Options

Only the last was built. The others were rejected by argument.

| option | why not, or why |
| --- | --- |
| Bind the first charter to something that both sides share. | They share only the history before the fork. Whoever makes a charter or a node on one side may have got his office after that, and to show it takes the chain of endorsements again. Old nodes were added before any such rule. |
| An enrolled author's head counts like any other. | The alarm would come at once, with no server. But a revoked device could then stop whoever has not heard of the revocation. |
| It is a floor that never raises an alarm. | A liar could stop the only administrator, who must finish a read to revoke him. No way out. |
| **It is a floor, judged under a fresh policy, until the first resume under a charter.** | Honest servers prove a true head, or show that its author is revoked. A lie ends in an alarm that names its author. The way out is `resume`, which ends the rule, so it works once. |

A floor must remember that it rests on a word. If every floor were dropped whose signer can no longer be checked, a thief could undo a true one by demoting its charter's sponsor.
The mark is a node number that no node can have, so the journal's format is as it was.

## What it costs

- Until that resume, any enrolled device can raise an alarm with honest servers, also by gossip. Before, that took an administrator's or a node's key. File systems that were founded with root keys are not touched.
- Both forks now need a server's answer for the alarm. If none comes, the reader finishes nothing. Endorsements needed no server.
- Three tests of made-up notes ran with no charter and an enrolled author. `TestNoteCannotFrameTheServers` and the fuzzer of notes now give the reader a charter, and in `TestOnlyAnAdministratorInOfficeCanSponsorAFirstCharter` a stranger signs the note.

## What is left

Both are expected to fail.

- `TestAThiefsFirstCharterAndARevocationHideNoFork`. The thief also revokes the author on the reader's side. To the reader that note is then a revoked device's lie, which must stop nobody. Only the other side's amendments tell the two apart.
- `TestANewRootKeyOnEachSideHidesNoFork`, which needs no upgrade and no stolen key. Each side adds another root key, and that key alone signs for a node.
  A reader could accept a change of root keys that its own present keys have signed, although its history lacks it. But a key from a branch that lost, or from a change that never applied, could then raise alarms, and nobody would know to replace it. Not built.

## Why it was undone

The rule let any enrolled colleague frame honest servers, on every upgraded file system, until a `resume` that most teams never need. Three tests of that promise had to be loosened.
In return it stopped a thief who can get round it with one more amendment, and a fork that `root init` shows anyway. A weaker promise is no fix, so the two forks are open bugs again, with their first tests.

The fork with a new root key on each side was closed instead. A change of root keys counts if the reader's history lacks it, the reader's present root keys signed it, and it keeps no key that the reader has seen dropped.
That is the trust which a charter that never applied already has. Its price: a key that the root keys once added on a lost branch can raise alarms, until the key that signed for it is replaced.

## A second reading

- **A charter that the reader's present root keys have signed.** Every signature that is counted is also verified, and is bound to the file system and the whole charter. No false alarm was found. The fork above escapes it.
- **The sponsor.** Office is judged by the reader's policy as it is, with no server asked. So a revoked administrator's key can still raise an alarm in a device that has not heard of the revocation, and anybody can carry that note.
- **The copied home.** Its scenario demands the stale read, no "consistent", and the alarm at the next answer. That is all that the limit leaves.
- **The two slow links.** Neither test demands that the device did stall or fall behind, so each can pass without reaching its limit. Nor does the first demand that a stalled device finishes nothing.
