# Get took a file for a FIFO

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `get -r` left out a file that had been put over a FIFO, and exited with 0.

**Cause.** The mark of a FIFO counts only on an empty file, and transfers did not look at the size.

**Fix.** They do.

**Test.** `get-skips-a-file-that-was-put-over-a-fifo`.
