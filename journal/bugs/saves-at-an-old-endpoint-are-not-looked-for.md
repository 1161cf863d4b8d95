# Saves at an old endpoint, after its store was copied, are not looked for

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fixes for S3. A node ran once more with its old endpoint, and those saves read as tampering once that was corrected.

**Cause.** A node skips a former endpoint if the present store has that one's stamp. The stamp was written once, so it did not show that the copy came last.

**Fix.** A node numbers its starts in a place, writes a new stamp before the first upload of each, and looks for the last one. A record from before counts as start 0, with the same stamp. A copy made while a node runs still has the stamp but may lack later saves, so the last copy must follow the stop.

**Cost.** One empty object and one synced record for each start.

**Test.** `saves-at-the-old-endpoint-after-a-copy-are-never-looked-for`.
