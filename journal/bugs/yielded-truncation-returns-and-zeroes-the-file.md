# A truncation that had yielded came back

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. An `O_TRUNC` gave way to another machine's save. A later write after that text turned it into zeros.

**Cause.** `resumeCut` truncated again at the next write, whatever its offset.

**Fix.** The truncation resumes only for a write within the cut, through a descriptor that has not read the other version. One that has read it and holds a lock goes on from that version. Any other write fails with `EIO`, since either meaning is possible.
A read that the kernel answers from pages which another descriptor has fetched is not seen.

**Test.** The scenario `yielded-truncation-returns-and-zeroes-the-file`.
