# Reviewing keys, revocation and turns

2027-01-05

The fixes for grants, revocation, `resume`, traces and the queue for turns were attacked as a hostile node, a hostile writer and a thief with an administrator's key. Old formats were tried with the program of `17496af`.

| finding | state |
| --- | --- |
| [Old folders, backups and journals with a lease or a lock could not be read](../bugs/an-upgrade-could-not-read-old-leases.md) | fixed |
| [A thief's hidden places in groups and rules passed to new groups and users](../bugs/a-new-group-inherited-a-thiefs-members.md) | fixed |
| [One node made the honest ones serve false vouches](../bugs/honest-nodes-served-false-vouches.md) | fixed |
| [A twin voided a save in the queue](../bugs/a-twin-voided-a-save-in-the-queue.md) | fixed |
| [A thief's devices outlived his revocation](../bugs/what-a-thief-leaves-behind.md) | fixed, but for one case |
| [Files were saved under a key that he kept back](../bugs/files-were-saved-under-a-thiefs-key.md) | fixed, but for one case |
| [`resume` kept another device's failed amendment](../bugs/resume-kept-another-devices-failed-amendment.md) | fixed |
| [A test raced with its retention](../bugs/a-test-raced-with-a-retention-of-one-second.md) | the test was wrong |
| The tests of `client` took 277 s on a busy machine, half of it one at a time | tests with parallel cases now run beside the others, at least eight at once |

**Held when run.** Three nodes of `17496af` were killed under a mount that held a lock, and the present program went on from their folders and homes. An audit passed afterwards. The old program refused the upgraded folders.

**Held by reading only.**

- A node cannot add grants to an amendment that has none, since every amendment signs their hash.
- A key cannot be announced for a zone that does not exist yet, and a directory with no link can have no anchor.
- Keys that repeat a secret, or hold later ones, leave every true key reachable from the next.
- A hard link with a false name cannot get into a directory as it becomes protected. Apply demands that the directory is empty, and goes by its tree and not by names.
- The first in the queue cannot keep its place without taking the turn, and a writer who rejoins goes to the end. A crashed waiter delays the others for as long as a place lasts, which is a cost
  that [its fix](../bugs/turns-were-a-lottery.md) records. The queue is still not in `model/`. It only refuses announcements, and no reader relies on it.
- Each change of a trace has a limit.

**Changed tests.** Those that were removed made renamings, which `TestNoAmendmentChangesWhoIsWho` and `TestBadEdits` now see refused by the same code that clients replay with.
`TestAChainMustReachTheFirstSecret` and the trace below a file demand the opposite of what they did, which was the bug in each case. The others keep their demands.
The limit in `TestUpdatesUnderOutdatedKeysAreSentForOneTermAtMost` is tighter.

## A second reading

**The upgrade from `17496af`, when run.** The old program made three nodes and six homes, with private and protected directories, a retired zone in a snapshot, a revoked administrator, a removed reader and a backup.
Its nodes were killed, and an update was left in a journal. The new program was killed five times as it started the nodes, and eight times as it opened two homes. Afterwards every file could be read by its readers and by no others, the update was saved,
and an old note was consistent. New saves, revocations, a new laptop for the administrator, audits and backups all worked.
Killing a restore of the old backup showed that [an interrupted restore served an empty history](../bugs/an-interrupted-restore-served-an-empty-history.md), which is fixed. From a whole restore, `resume` and `recover --save-again` brought back what had been saved since.

**Suspicions from `17496af`.**

| suspicion | outcome |
| --- | --- |
| A device that sends its hello after its revocation gets a session. A block connection outlives a snapshot and a revocation. | Both were true, and are [fixed](../bugs/the-removed-kept-their-connections.md). |
| A save that follows a rival is proposed again and again. | Reproduced: a session that read nothing made 2,000 epochs a second. It is [fixed](../bugs/a-save-that-could-never-apply-was-proposed-without-end.md). |
| Links of protected directories grow a full tree. | Reproduced by a test, and [fixed](../bugs/links-grew-a-full-tree.md). |
| Seals never wait for the ration. | Reproduced: a flood starved a device on a slow link. It is [fixed](../bugs/a-flood-of-seals-starved-a-replaying-device.md). |
| A huge old directory counts as a quarter of the cache. | Reproduced: small reads held nine times the directory's size. It is [fixed](../bugs/old-states-each-kept-a-copy-of-a-huge-directory.md). |
| A saved amendment can be reported as failed when the slow lane lets go of its mutex. | Reproduced, and [fixed](../bugs/a-failing-home-left-a-gap-in-the-order.md). The reproduction passes now. |
| A founder's home is pinned although the genesis could not be written. | True, and [fixed](../bugs/a-failed-found-could-not-be-repeated.md). |
| An amendment with megabytes of grants times out on a slow line. | Refuted. A revocation with 30,000 grants, which take 2.6 MB, was saved in 24 s over an uplink of 250 KB a second, and in 47 s over one of 70 KB. |

## Attacking the second round of fixes

The escrow that writers check, the refusal over appointees, `resume` after another device's failed amendment, the read before a key is called missing, and version 2 of apply were attacked by a reader who wrote none of them.

| finding | state |
| --- | --- |
| [A mount took writes that it could not save](../bugs/a-mount-took-writes-under-a-key-that-was-kept-back.md) | fixed |
| [A thief demoted the others for a moment, and files were saved under his key](../bugs/files-were-saved-under-a-thiefs-key.md#a-thief-who-demotes-the-others-for-a-moment) | fixed; what is saved while he is the only administrator is open |
| [A thief hid a device behind an appointment](../bugs/a-thief-hid-a-device-behind-an-appointment.md) | fixed |
| The refusal to move a hard link spoke only of keys and protection | fixed |

**Held when run.** The test of each fix fails with that fix taken out. A file system of `17496af` with a demoted and reappointed administrator takes saves after the upgrade, and after another demotion and appointment.
One in which the old program and then the new had moved hard links across rules passes an audit, and refuses such a move after its next amendment.
On a mount `mv` copies a linked file or its tree whole. As between any two file systems, a descriptor that was open stays with the old file, and names outside the tree part from the copy.

**Held by reading only.**

- The escrow's ephemeral key is a pseudorandom function of the secret, and each recipient's public key goes into the derivation, so no two devices with different keys share a cipher key.
  A wrap key of low order gets no escrow. One whose private key everybody knows publishes the secrets, but only an administrator can enrol it, and he has them anyway.
- A rename between rules is never deferred, so `mv` cannot be told of a success that is refused later.
- A failed amendment can only be a branch's first, and a false or missing record of its epoch makes `resume` take back more, not less.

**Meanwhile.** After a revocation that fails over appointees, they read everything that their rights allow, under the new keys too. Repeating the command replaces the keys again, so an interruption costs nothing.

**Buried hard links** [stay open](../bugs/former-readers-and-hard-links.md). A bound on the summed depth of a file's names would have to be near 1,300 levels, given 8 KB of attributes and a crafted trie at each.
That would refuse 512 honest names three levels down, and every move of a directory would have to visit each linked file in it. A write that leaves out the names it cannot reach would make one file show two contents.

**Changed tests.** `TestWhatWasSavedUnderAKeyThatWasKeptFromAdministratorsStaysReadableToItsWriter` was said to be covered by a test that saves under no such key. Its demand is back.
The fixtures `plant`, `BreakChain` and `enrol`, the four tests with `KeepAppointees`, and `TestBadEdits` keep their demands. `forbidden-write-to-linked-file-opens` still fails with the program of `17496af`.
The protocol's vectors keep their cases, and the frozen data `v2` is unchanged and readable.
