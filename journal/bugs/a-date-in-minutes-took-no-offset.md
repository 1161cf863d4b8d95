# A date in minutes took no offset

Date: 2027-01-10. Status: current.

**How it showed.** `--at '2027-01-10 14:30+01:00'` was "no moment", and so was a date as git or `ls` prints it.
An independent test of daily work found this bug at commit 250a4590.

**The cause.** Only RFC 3339 was tried with an offset.

**The fix.** Any time may end in `Z`, `UTC`, `+01`, `+0100` or `+01:00`, with or without a space. Names such as CET stay refused, since some are ambiguous.

**The test.** `TestADateMayEndInAnOffset`.

**The cost.** None.
