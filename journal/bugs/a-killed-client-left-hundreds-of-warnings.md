# A killed client left hundreds of equal warnings

Date: 2027-01-10. Status: fixed.

**How it showed.** It was a known issue. The next command printed one for each update that had been in flight.

**Cause.** Each was logged as it settled.

**Fix.** There is one line for each outcome, with a count.

**Test.** `TestTheUpdatesOfAnEarlierRunAreToldOfOnce`.

**Cost.** None.
