# `--save-again` missed a colleague's links

Date: 2027-01-05. Status: fixed.

**How it showed.** On a history that was then cut off, Alice linked `f` to `g`. Dave wrote `f` and removed it. After `recover --save-again` his text was only in the log of `f`, and nothing said so.
Or she removed the link `f` of `keep`, and his write of a new `f` then replaced `keep` as well. A file that she had renamed between two of his saves was lost in the same way.
A [reviewer of the fixes for commands and keys](../reviews/reviewing-doubts-about-commands.md) found this bug.

**The cause.** He worked out a file's names from the last shared head and his own record, as if nobody else had changed any.

**What does not work.** A save's receipt proves only its outcome, so recording the file that it met would take a read for each save.
The version vector alone cannot tell a colleague's rename from a seal or an amendment.

**The fix.** A device remembers the last head at which another may have renamed, linked or removed something (`internal/core/verify/renames.go`). An epoch that it replays shows that exactly.
A jump on vouches counts if both the files and another device's counter have changed. Each save's record holds that head's size, and its own.
If that head is past the shared one, `client/repeat.go` takes any name to have had others:

- A write keeps the earlier version of a linked file as `NAME.cut-off`. It keeps the device's own too, unless nobody changed names between the two writes.
- A rename keeps the device's own version at its target, and is never skipped as one between two names of a file.
- The removal of the device's own version is left.

Alice's side had a gap too. Her link took Dave's version of `f` if his clock said that it was older, and the version that she had really linked was then nowhere. That one is now kept as `f.cut-off`.

**The tests.** `TestSavingAgainKeepsAWriteThroughALinkThatAColleagueMadeOnTheCutOffSide`, `TestSavingAgainKeepsAFileWhoseLinkAColleagueRemovedOnTheCutOffSide`, `TestSavingAgainKeepsASaveThatAColleagueMovedBeforeTheNext`,
`TestSavingAgainKeepsWhatAColleagueLinkedWhateverTheClocksSay`, three cases of `TestSavingAgainLosesNobodysWork`, and `TestSavingAgainLosesNothingInRandomHistoriesWhereAColleagueChangedNames`.
The case "a link that a colleague had removed" now expects `f.cut-off=0` as well. It begins with the very history that lost that version.

**The cost.** Where colleagues worked on the side that was cut off, there are more `.cut-off` files, and more removals are left. A device that jumps on vouches pays that even if they only sealed.
A write of a name that a colleague had parted still reaches the file's other names, whose earlier version is then beside the written one. A write to a linked symlink always keeps the earlier target.
Journals are at version 5, and the record of saves and the list of cut-off changes have two more numbers. Older ones are read.

## Older records, and copies of a home

The same loss remained wherever the number was missing. Each of these cases now counts as a change of names, at the cost above.

| case | test |
| --- | --- |
| An older Forkguard recorded the save. | `TestSavingAgainKeepsAWriteThroughAColleaguesLinkThatAnOlderForkguardRecorded` |
| The device saw the colleague's rename before its upgrade, and saved after it. | `TestAnOlderJournalSaysThatOthersMayHaveChangedNamesUpToItsHead` |
| Another copy of the home made the rename. A device notices that copy before its own next save, because its counter is taken. | `TestSavingAgainKeepsASaveThatACopyOfTheHomeMovedBeforeTheNext` |
