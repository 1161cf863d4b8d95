# A survivor turned away a node that was added later

**How it showed.** A learner was down while a second one was added. All voters were lost, and both were started with `--lost`. The first took a vote, and only then learnt of the second, which had more saves.
It then said "entries were applied that no log holds" for ever. A tester of the log found it.

**Cause.** A node let an unknown one introduce itself only while it was the sole voter. So a survivor heard of later nodes only after it had taken the vote from the lost ones, which is too late to take their state.

**Fix** (`internal/server/node/introduce.go`). A node also hears introductions if all the other voters are named as lost.

**Test.** The scenario `a-survivor-hears-of-a-node-that-was-added-later`.

**Cost.** None in format or protocol. Such a survivor believes the administrators of its own policy, which may be old, a little earlier than it did.
