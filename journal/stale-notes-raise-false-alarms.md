# Stale notes raise false alarms in devices that cannot prove their nodes

Date: 2027-01-05. Status: current. Open.

A note from a history that a restore cut off should be stale. But a device that fears that the author would refuse its own notes [looks for a fork in it](notes-could-not-prove-their-policy.md), and finds the restore.
These three cases need honest servers only, and no stolen key. Each team has added a node.

| case | test, expected to fail |
| --- | --- |
| The team has over 8 MiB of amendments, and a second restore cuts off the first resume. An honest note comes from that lost generation. | `TestANoteOfALostGenerationRaisesNoAlarmInATeamWithALongLineage` |
| In such a team, a second restore loses only a change of settings. An ordinary colleague shows that change as her note's resumption, since all settings name their generation. | `TestALostSettingLetsNoColleagueRaiseAnAlarmInATeamWithALongLineage` |
| A restore loses Bob's dismissal. He is appointed again, by an amendment whose number is no higher, and adds a node. An honest note from the lost history reaches a home with no endorsement of that node. | `TestAStaleNoteRaisesNoAlarmInAnOldHomeAfterALostDismissal` |

A [reviewer of the fixes for forks](reviewing-forks.md) found these bugs.

No fix was tried. In the first and third case, the reader sees what it would see on a thief's branch, so to excuse the note would hide a fork.
The second needs proof that an amendment began its generation. The head that it names is not enough, since a thief can resume from the same head.
