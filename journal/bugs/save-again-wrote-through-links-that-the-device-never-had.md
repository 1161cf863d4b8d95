# `--save-again` wrote through links that the device never had

Date: 2027-01-05. Status: current.

**How it showed.** Random histories of one device and a colleague, judged as the recorder's `recovery` profile judges them, lost a text in 7 of about 200 cases. So did one
history that was made by hand. Each text was then only in the log. There were four ways, and in all but the first nothing was reported.

1. The device removed a directory that held a hard link, made it anew, and saved under the link's name. The removal is left, so the save went to the old file's other names.
2. A colleague had made a link, or moved one, to a name under which the device then saved. The device's own version came there through the link, and was replaced under all names.
3. The device wrote through a link and removed that name, and a colleague had replaced or removed the other name. The write had no name left.
   The recorder found the same with a link that the device had made, under a name that a colleague had taken.
4. The device renamed one name of a file onto another, which changes nothing. A colleague had removed the second, so the repeated rename did take the first name away.

A [reviewer who attacked `--save-again`](../reviews/reviewing-forks.md#attacking---save-again) found these bugs, and the cluster's recorder met one of them too.

**The cause.** A write went through whatever links it met, unless a list of special cases forbade that.

**The fix.** Two rules replace those cases.

- A write goes to a file's other names only if its own name is sure to have been a link to that very file: at the last head of both histories, or by a change that has been repeated.
  Otherwise it unlinks the name first. Likewise, a version that came to a name through any other link does not count as the device's own.
- The last name of a version that has been saved again is neither removed nor renamed over, if that name may have been a link.

A rename between two names of one file is not repeated.

More random histories then showed two siblings. A link that the chosen side of a fork had removed was not known as one, so links are now looked for at the last head of both histories too.
And changes that were saved between two recoveries were written through links that only the first one's changes had made. With such a list no write goes through a link, and any name may have been one.

**The tests.** `TestSavingAgainKeepsAWriteThroughALinkThatTheOtherSideRemoved` and the case "he never saw his link" show the siblings. Seven cases of `TestSavingAgainLosesNobodysWork` fail without the fix. An eighth shows that a link which the device made is still written through.

**The cost.** If the device wrote, moved or linked a file and then removed all of its several names, the last removal is left and reported. The log of what has been saved again
has one field less. No release has written that log.

**Not changed.** If the device removed one name of a file that nobody wrote, and a colleague the other, the file is gone, as it would be had they worked on one history.
