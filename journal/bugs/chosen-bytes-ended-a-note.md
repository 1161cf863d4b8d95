# Bytes that the servers chose ended a note, and killed a torn journal

Date: 2027-01-05. Status: current.

## How it showed

Servers are free to choose a header's root of tickets, and every hash of a head that nobody has vouched for. With twelve such bytes they
made each note of a device unreadable, so that no exchange showed a fork. With nine they turned a torn write into "the home is damaged".
Reviewers of the defences against hostile servers found these bugs at commit 17496af.

## The cause

Both readers searched for a delimiter among those bytes. A note ended at the first `ENDFORKGUARDNOTE`, which is valid base64. The journal
took a bad record for damage if anything after it looked like a record.

That rule of the journal's was wrong without any attacker too. A disk writes unsynced pages in any order, so a power cut can leave a
hole before a whole record. And damage to the last synced record passed for a torn write, so that its counter was signed again.

## The fix

- A note begins with its length.
- Each record of the journal follows a random marker that never leaves the device, so no chosen bytes pass for a record.
- A sync mark follows each sync. A bad record is damage if a later mark covers it, and otherwise the end of the journal. Damage whose mark
  was lost would look the same, but [every run declares itself](a-fork-was-called-consistent.md) as a copy would.
- The file of amendments is added to after its last whole record. A torn one used to hide all that came later.
- A device refuses a reply that leaves its unvouched head in an earlier generation than its accepted one. Its note was then unusable.

## The tests

`FuzzANoteWithChosenBytes` and `FuzzATornJournalWithChosenBytes` choose over 1,200 bytes in a row. See also
`TestAHoleInWhatWasNeverSyncedIsNoDamage`, `TestDamageToAnySyncedEntryIsAnError`, `TestATornAmendmentHidesNoLaterOne` and
`TestAHeadThatAReadRestedOnCannotLieBeyondAResume`. The second of these replaces a test that spared the last record, and never synced.

## What it costs

Notes and journals are of version 2. Version 1 of each is still read, and older programs refuse the new ones. A record is 11 bytes
longer, and each sync is followed by one small write.
