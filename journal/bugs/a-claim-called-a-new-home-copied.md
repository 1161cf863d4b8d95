# `root claim` told a new home that it had been copied

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of root keys.

**Cause.** A newcomer's own enrolment is signed outside its journal, so it looked like a twin's update.

**Fix.** That one structure gives no warning.

**Test.** `root-claim-calls-a-new-home-copied`.
