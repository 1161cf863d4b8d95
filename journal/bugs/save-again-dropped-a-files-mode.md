# `--save-again` dropped a file's mode

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. A rewrite of a file of mode 600 came back as `NAME.cut-off` with mode 644.

**Cause.** A rewrite sets no mode. Repeated where no such file is, it made a new one with the default.

**Fix.** A change already carries the mode and owners that a new entry would start with, so the mount now puts its file's there. For other writes, and older records, they come from the file at the chosen head.
A second independent test found that this missed a `chmod` or a rename that was left, so it now follows those, for directories too (`save-again-opens-a-file-that-was-made-private-or-moved`).
Extended attributes stay with the version that keeps the name. A write that never looked at its file, such as `put -`, still gets the default if that file was itself cut off: nothing on its device has the mode.

**Test.** `save-again-drops-the-mode-of-a-file-that-goes-beside`, `save-again-drops-the-mode-of-a-colleagues-cut-off-file` and `TestSavingAgainKeepsTheModeOfARewrittenFile`. Each fails without the fix: with `withInheritedAttr` alone undone, the last gets mode 644.
