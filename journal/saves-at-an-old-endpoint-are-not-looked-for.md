# Saves at an old endpoint, after its store was copied, are not looked for

Date: 2027-01-09. Status: open.

**Found by** an independent test of the fixes for S3. A node ran once more with its old endpoint, and those saves read as tampering once that was corrected.

**Cause.** A node skips a former endpoint if the present store has that one's stamp. The stamp is written once, so it does not show that the copy came last.

**State.** Not tried. A new stamp at each start would show it. The blocks are safe in the old store, and can be copied again.

**Test.** `saves-at-the-old-endpoint-after-a-copy-are-never-looked-for`, which is expected to fail.
