# `recover --save-again` left a state that the device never had

2027-01-10

**How it showed.** An independent test of a team's daily work restored a backup, and saved again:

- A deleted SQLite journal came back beside the older, sound database, and the next reader damaged that.
- After a colleague's unrelated rename, a commit came back with its journal, and so was rolled back.
- One lost large file held back every later rename and removal, but no write. git kept its lock files and lost the commit, and saving the file by hand did not help.
- `latest` was turned to a release that lacked its program.

An atomic update was also repeated in parts, and a full quota could stop a long replacement halfway.

**The cause.** Changes were judged one by one. Those that create were always made, and those that remove were left at any doubt.

**The fix.** It [saves a state again](../saving-a-state-again.md), in one update where that can be.

**The tests.** `TestSavingAgainLeavesOnlyStatesThatTheDeviceHad`, `TestSavingAgainStopsBeforeWhatIsStuckAndSkipsItOnlyIfTold` and `TestSavingAgainKeepsNoJournalAfterAColleaguesRename` in `client`.
The recorder's profile `recovery` runs SQLite and git on a mount, and checks them afterwards.

**The cost.** See the decision. The list and its log have a new layout. Those of an earlier release are read, and an earlier release calls the new list damaged and leaves it alone.
