# Only its maker's client held a token to a year

Date: 2027-01-09. Status: fixed.

**Found by** a review of the known issues. A modified client, or a clock that was years ahead, could make one that never ended.

**Cause.** Nobody else checked.

**Fix.** Version 7 of apply refuses an expiry more than 367 days after the update's own time. That time is its maker's word, and the state's date can be months old in a quiet team, so nodes also admit no job while its token has more than that to run by their clocks. No token works for longer, then.

**Test.** `TestATokenLastsAYearAtMost`, `TestNodesAdmitNoJobOfATokenWithYearsToRun`.
