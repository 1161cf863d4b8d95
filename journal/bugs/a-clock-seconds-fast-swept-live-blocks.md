# A clock that was seconds fast swept live blocks

Date: 2027-01-09. Status: fixed.

Found by an independent test of S3. With a retention of 10 s, a node whose clock was 15 s fast freed blocks that had just been saved.

**Cause.** A mark's date was corrected by the store's only if they differed by over 20 s, and nothing allowed for a smaller error.

**Fix.** It is corrected from 5 s on, and a sweep spares marks for 6 s longer. Taking the later of the two dates would have left the second that a store rounds off.

**Test.** `TestAClockThatIsSecondsFastFreesNoBlockInUse`.
