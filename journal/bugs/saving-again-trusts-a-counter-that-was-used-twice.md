# Saving again trusted a counter that was used twice

Date: 2027-01-05. Status: current.

**How it showed.** Carol has a copy of her home on each side of a fork. One copy saves `f` on the side that is later chosen. The other uses
the same counters on Dave's side, where he then saves `f` too. His `recover --save-again` replaced her version without keeping a copy
or saying so.
A reviewer of the commands suspected this bug, and a [reviewer of the fixes for commands](../reviews/reviewing-commands.md) reproduced it.

**The cause.** A version counted as seen if the device's last vector counted it, and a vector holds only numbers.

**A first attempt** trusted only the heads of the device's own surviving saves. A device that had saved nothing could then replace nothing,
and 9 of the 16 cases of `TestSavingAgainLosesNobodysWork` failed. It also looked for hard links at that early head, and so missed some.

**The fix.** A device now keeps *landmarks* in its journal: the heads that it has accepted and at which files changed. There are at most 256. Old ones are
thinned out, but never so that a gap is longer than a quarter of the history since. `recover` finds the last landmark or save that the chosen history is proved
to hold. Only a version that was there at that head is replaced, moved or removed. One that only the counters speak for is kept: a write puts it beside
the file as `NAME.cut-off`, a rename copies it, and a removal is left. Each of these is reported. Links are still looked for at the chosen head.

**The tests.** `TestSavingAgainKeepsWhatACopyOfAHomeSavedOnTheOtherSide`, which now also removes and renames, and `TestLandmarksStayFewAndAreDenseWhereTheyAreNew`.

**The cost.** A device that was idle from a colleague's save until after the split, and then jumped over both, cannot tell which came first.
After an ordinary restore it keeps a needless copy of that file, or leaves its removal to be done by hand. So does a list of cut-off saves that an earlier version wrote.
The journal is of version 4, and earlier ones are still read. It grows by about 36 bytes for each epoch that changes files, and its first record by up to 10 KB.
