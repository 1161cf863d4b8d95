# Settling the doubts about commands, devices and hostile users

Date: 2027-01-05. Status: current.

Somebody who wrote none of the fixes went through what earlier readers had suspected and not reproduced.

| suspicion | verdict |
| --- | --- |
| `--save-again` drops a write through a link | real, [fixed](../bugs/saving-again-dropped-a-write-through-a-forgotten-link.md) |
| A fetched symlink that leads downward is followed | real, [fixed](../bugs/a-downward-symlink-was-followed.md) |
| A node keeps a device by asking for 16 s after each update | real, [fixed](../bugs/a-node-could-pause-a-device-for-ever.md) |
| Relayed vouches can be abused | none could be forged, but [repeating true ones](../bugs/repeated-vouches-held-up-all-saves.md) stopped saves; fixed |
| A save that follows a rival is proposed without end | real, [fixed](../bugs/a-save-that-could-never-apply-was-proposed-without-end.md) |
| Links are not counted as growth of the tree | real, [fixed](../bugs/links-grew-a-full-tree.md) |
| A `found` that cannot write the genesis cannot be repeated | real, [fixed](../bugs/a-failed-found-could-not-be-repeated.md) |
| A shortened retention turns a fast clock into tampering | real, [fixed](../bugs/a-shortened-retention-turned-a-fast-clock-into-tampering.md) |
| Backdated updates defeat `--timeout` | real, and [open](../bugs/backdated-updates-defeat-a-timeout.md) |
| Archive calls can pin several huge old directories | reproduced, [fixed](../bugs/old-states-each-kept-a-copy-of-a-huge-directory.md) |
| Seals never wait for the ration | a flood was reproduced, and starved a device; [fixed](../bugs/a-flood-of-seals-starved-a-replaying-device.md) |
| An amendment with megabytes of grants never gets through a slow line | refuted. A revocation with 400 devices and 60 zones sent 2.6 MB on 1 Mbit/s in 29 s, and never went more than 6 s without progress |
| A void for an early break of a lease is not retried | such an update is now [left out and not void](../bugs/saves-were-void-behind-an-old-lease.md) |

These had been fixed already, and their reproductions or tests pass: a saved update reported as failed, `put -` to a directory's name, `get` with no sync, the kind of error for a damaged journal,
and a revoked device's late session and its connection for blocks. The advice after a cut-off `rm -r` now warns of later saves. Counters that were used twice [have their own entry](../bugs/saving-again-trusts-a-counter-that-was-used-twice.md).

## Attacking those fixes

Somebody else then tried to break them, and the fixes that [fuzzing the commands](../bugs/fuzzing-the-commands.md) led to.

| finding | state |
| --- | --- |
| [A node's dates made a device forget when it had seen epochs made](../bugs/a-nodes-dates-crowded-out-a-devices-sightings.md). The fix for a fast clock brought this in. | fixed |
| [Backdated updates defeat `--timeout`](../bugs/backdated-updates-defeat-a-timeout.md) | reproduced, open |
| [A user's own symlink is taken for its fetched copy](../bugs/own-symlink-is-taken-for-its-fetched-copy.md) | fixed for links that the device has saved itself |

**Held when run.**

- A tree with 505 symlinks, among them a loop and absolute ones, came through `put -r`, `get -r` and both again unchanged.
- `get -r` and `restore` exit 1 when they skip a garbled entry, and the fuzz target now demands that of `get -r`. An entry with a false name gets a warning and no exit code, as in `ls`.
- A lock's holder that left its node for a long pause, with six more updates in flight, kept its lock. Its next renewal earns the new session its credit.
- The tests for repeated vouches and for a save that can never apply fail without their fixes. The second still passes when all its reads arrive at once and its saves slowly, as they might on a busy machine.
- Each seed of the fuzz target takes about 4 s of the three minutes that it may, and waits for no time.

**Held by reading only.** A writer gains nothing by changing nodes, since every node keeps the same account and the device still obeys the pause. A save is given up only when its predecessor's counter has gone
to another structure, which is for good. Removing nothing is refused, so it cannot excuse a link in a full tree. Nothing was found in the fixes for `found`, for time zones, or for `--save-again` after expiry.

**The changed tests.** The three scenarios about fetched symlinks each fail when the check that they are about is taken out. The one demand that was dropped, that a downward link be followed, was the bug.
`verify/horizon_test.go` only spells a disputed sighting in the new way.

**No new way was seen** to fix [the stall through spot checks](../bugs/a-user-can-stall-a-device-through-its-spot-checks.md), and no further attempt was made.

## Attacking the last fixes of commands and keys

A third reader attacked `--save-again`, `revoke`, the escrow of outer zones, the ration of seals and the record of a user's own symlinks.

| finding | state |
| --- | --- |
| [A thief hid an administrator's device behind another device](../bugs/a-thief-hid-an-administrator-behind-another-device.md), in two ways | fixed |
| [`--save-again` showed a private file to everybody](../bugs/save-again-showed-a-private-file.md) | fixed |
| [A version ends up only in the log if a colleague changed a link on the cut-off side](../bugs/save-again-missed-a-colleagues-links.md) | reproduced both ways, and fixed later |
| [A second run dropped a removal whose directory had moved](../bugs/save-again-dropped-a-removal-whose-directory-had-moved.md) | fixed |
| The recorder excused a lost text if any save to its path had been left | it now demands that very save. One run held, but left no write |
| Eleven checks in `verify/admission.go` and `node/membership.go` that their own tests did not miss | they have cases now |

**Held when run.**

- With its user made to be over the ration for seven seconds, a device with 400 readers kept its lock, beside a busy writer. No read took over 0.2 s, since readers share seals.
- None of ten sampled symlinks was followed, of 151 that were fetched while `put -r` saved the same folder again and again, and that were then moved and copied.
- The README's walk-through, and 100 random histories of `--save-again`.

**Held by reading only.** The cache of old states, and the commands for a lost device in `docs/people.md`. No flood was sent by a hostile client.

**The changed tests.** `perform` and `contents` fail on all that they failed on before, but `contents` shows a symlink like a file with its target as text.
`TestAgainstAModel` has its first deadline back, `TestTools` its whole workload, and `TestGitWhileLeadersDie` only starts later. The planted late term changes both places where a term starts.
`TestWritersOfAProtectedDirectoryTakeTurns` runs in CI's plain pass, and a test with eight writers still takes the queue through the race detector.
The tests that keep a founder's appointees demand what they did before.
