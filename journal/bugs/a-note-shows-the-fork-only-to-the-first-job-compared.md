# A note showed the fork only to the first job that was compared

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [trails](an-unattended-jobs-note.md). The second was told "unproven".

**Cause.** A note had the way only from the head in its author's alarm.

**Fix.** It also has the ways from the last seven heads that she has found forked.

**Test.** `an-unattended-jobs-note-does-not-prove-its-fork`.
