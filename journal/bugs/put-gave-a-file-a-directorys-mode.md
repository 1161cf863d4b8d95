# `put -r` gave a colleague's file a directory's mode

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. A private file that had replaced a directory during the transfer got mode 777.

**Cause.** Directories got their mode and time last, with no condition.

**Fix.** A mode is set only where it differed, and only on the directory that was seen. The last step sets the time alone, and is refused for anything but a directory.

**Test.** `TestAPutSetsADirectorysAttributesOnNothingElse`.
