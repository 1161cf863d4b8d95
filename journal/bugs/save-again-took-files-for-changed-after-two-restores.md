# After two restores, `--save-again` took unchanged files for changed

Date: 2027-01-05. Status: current.

**How it showed.** In the `recovery` profile of the [cluster's recorder](../../internal/lab/promises/README.md), a device ran `recover` after one restore, and `recover --save-again` after
a second. Nobody else worked. It said that files had "been changed since" which had not, and saved its versions as `NAME.cut-off`. Nothing was lost.
The cluster's recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**The cause.** `inherited` in `client/ancestry.go` knew only the device's last history. It took no version for older than a change that was cut off in an earlier generation.

**The fix.** The list now also records a head that is proved to be on the chosen history and on all that the device has left. A version that was there, and has not changed, is from before every split.
If the device saved more between the two recoveries, and that was cut off too, those changes may need the old version. So a write then takes the name but keeps it as `NAME.cut-off`, a rename
copies it, and a removal is left. If some of the list had been saved again and the record has a gap, nothing counts as unchanged for the first recovery's changes.

**The tests.** `save-again-after-two-restores-takes-files-for-changed` and `TestSavingAgainAfterTwoRestoresReplacesOnlyWhatAllHistoriesHad`.

**The cost.** The list of cut-off saves has one more number at its end. A list without it is still read.
