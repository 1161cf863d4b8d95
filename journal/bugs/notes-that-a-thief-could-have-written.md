# Some forks raise no alarm, and some stolen keys raise a false one

Date: 2027-01-09. Status: limits, since no fix is possible within one exchange. The three cases of file systems from before root keys ended with [a step that a person takes](../a-person-confirms-the-first-root-keys.md).
The tables name the tests of that day. `twins_test.go` and `first_charter_test.go` now demand what does hold.

**Found by** a review of the manual's limits. Seven of them miss a fork or accuse honest servers, and had no test that is expected to fail.

**Why none can be fixed.** A reader has only her own memory and the note. Each case has a twin in which both are the same, byte for byte, and the other outcome is promised.
So a rule that mends one breaks the other.

| no alarm for a fork | test | its twin, with honest servers |
| --- | --- | --- |
| The other side has resumed and added a node, under root keys that this side has replaced. | `TestAForkUnderReplacedRootKeysRaisesAnAlarm` | The keys were replaced because they were stolen. Their thief signs that charter and head, and could stop everybody for ever (`TestReplacedRootKeysLendNothing`). The other side sees a note from before an honest restore. |
| With no root keys, each side's node rests on a key that the other has revoked. | `TestAForkWhoseSidesRevokedEachOthersKeysRaisesAnAlarm` | The revoked key's thief makes up the branch (`TestEndorsementsByAKeyOutOfOfficeStopNobody`). |
| Each side has a new node, and has resumed under its own first root keys. | `TestAForkWhoseSidesResumedUnderTheirOwnFirstRootKeysRaisesAnAlarm` | One stolen administrator's key sponsors made-up root keys, which root keys exist to prevent (`TestOnlyAnAdministratorInOfficeCanSponsorAFirstCharter`). |
| Each side has resumed since the other's note was written. | `TestAForkWhoseNotesAreBothStaleRaisesAnAlarm` | [Two restores](two-stale-notes-hide-a-fork.md). |
| Stolen keys have made up the later generation's vector and window, so only that side sees the conflict. | None: neither 200 random forests nor one built by hand has shown it. | For the later side, a note from before a restore. For the earlier, a note from a colleague who is ahead, while the servers are down. |

None of these is ever called "consistent". In the last, one side is told "forked", and the other finishes nothing more.

| a false alarm | test | its twin, a true fork |
| --- | --- | --- |
| The thief of a root key that was added on a branch that lost. | `TestARootKeyFromABranchThatLostRaisesNoAlarm` | Servers keep that branch going, and its administrator uses the key (`TestANewRootKeyOnEachSideHidesNoFork`). |
| With no root keys, a user whose appointment was signed and never applied. | `TestAnAppointmentThatNeverAppliedRaisesNoAlarm` | Servers have applied it on a branch (`TestNodesFromBeforeTheFirstCharterHideNoFork`). |

There the alarm is the better error, since the twin needs no stolen key. Replacing the key that signed for the new one ends the first, and the first `resume` under root keys ends the second.

**The other limits of notes and keys** are of other kinds. A device that is kept on an old version of a protected directory is forked, and a note shows it. An administrator's key that is in office is trusted.
A lost datagram has [its own entry](an-unattended-job-can-be-discarded.md).
