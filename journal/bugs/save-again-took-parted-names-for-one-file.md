# `--save-again` took names that had been parted for one file

Date: 2027-01-05. Status: fixed.

**How it showed.** `keep` and `f` are hard links of one file. In each of these histories, `recover --save-again` lost a save and reported no failure.

- Dave makes `f` a symlink, renames it to `keep`, and makes another. The rename was skipped as one between two names of a file, and the second symlink replaced the first.
- He writes `f` and then makes it a symlink, and a colleague has since changed either name. The symlink replaced the only copy of what he had written.
- He removes `f`, which his record lacks, and then writes `f` and `keep`. Both writes went to both names. So they did if a colleague had removed `f` on the history that was cut off.

A [test with random histories](../reviews/reviewing-commands.md#random-histories) found this bug.

The reverse happened too. If his `ln keep g` was left, his write of `g` reached no other name, and a second run then repeated his removal of `g`.

**The cause.** It tracked which names were links only through the renames and removals in its list. But a symlink that replaces a file, or the reverse, is a new file too, and the list may lack a removal.

**The fix** (`client/repeat.go`). A change of kind counts as a new file. Where nothing shows which kind was there, the name is not sure to be a link. After a gap or a change that was left, any name may have been one.
And a write through a link keeps, as `NAME.cut-off`, a version that the device had saved through another name.
A first fix wrote through no link after a gap. The recorder showed that this left other names with old contents, though the gap had hidden nothing, so it was undone.

**The tests.** Eight cases of `TestSavingAgainLosesNobodysWork`, and `TestSavingAgainASecondTimeKeepsAWriteThatMissedItsOtherNames`. `TestSavingAgainLosesNothingInRandomHistories` found most of them. It mixes links, symlinks, copies, renames of directories, protected directories and zones,
gaps, rules that change between runs, second restores, and stops before and after any update. CI runs 12 fixed seeds, and `-first-history` and `-histories` choose others.

**The cost.** One more read for a write through a link, and at times a `.cut-off` file or a left removal that was not needed.

Links that a colleague had changed on the history that was cut off [were fixed later](save-again-missed-a-colleagues-links.md).

## After two restores

A longer run of random histories found one more. Dave writes through a link and removes it, and a restore cuts that off. A colleague removes the link, and a second restore follows before Dave has saved again.
His write was then only in the log, since links were looked up only at the head before the second restore. Now the head before the first counts too.
The test is `TestSavingAgainAfterTwoRestoresKeepsAWriteThroughALinkThatWasRemovedInBetween`.
