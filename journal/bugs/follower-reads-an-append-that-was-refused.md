# A follower read an append that was refused

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. `tail -f` showed an append that was never saved, and then skipped part of a real line.

**Cause.** A read saved the appends that it reached, but ignored a failure.

**Fix.** That read fails with `EIO`. Ending it early is not possible, as the kernel's size already covers the append. A program that opens the file afterwards [reads the saved version](log-at-its-quota-cannot-be-rotated.md).

**Test.** The scenario `follower-reads-an-append-that-was-refused`.
