# History was wrong across a change of readers

2027-01-05

**How it showed.** Once a directory had got or lost readers of its own, `log` left out every earlier version below it, and named no stretch.
`diff` of a path below it missed removals, and `restore` left what had been added. A later reader was refused a listing of the past.
Reviewers of the commands and of the defences against hostile users found these bugs at commit 17496af.

**The cause.** Such a change gives every name below the directory another tag. `log` used today's tags throughout, and `diff` used one view's tags for both.

**The fix.** `log` goes back through the amendments that began or ended a zone on the way, and traces the path under the tags of each era. An era for which the device
has no keys is named as a stretch. `diff` takes an entry with two tags as a removal and an addition, as it already did further down.
The refusal is fixed with [the keys of retired directories](a-retired-directorys-past-became-unreadable.md).

**The tests.** `TestALogGoesOnAcrossChangesOfADirectorysReaders` in `client`, and the scenarios `log-omits-versions-before-a-change-of-readers` and
`diff-and-restore-wrong-across-a-change-of-readers`.

**The cost.** A log below a zone fetches the policy's amendments once for each era.
