# A former reader kept his lock for ever

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. His mount renewed it after the directory's rule had shut him out.

**Cause.** Apply checked the rules only when a lock was first taken, and a lock's record had no path.

**Fix.** From apply 7 the record has the path at which it was taken. The first renewal after an amendment checks each lock, and renews nothing if one has lost its right. The holder then
hears that it is lost, and otherwise it runs out. Breaking it at once would give two holders for the rest of a term. An upgrade to exclusive checks the present rules too.

**Left.** A lock is judged by the directory in which it was taken, also after a move. One from before apply 7, or over 32 names deep, is not judged.

**Test.** `former-reader-keeps-an-exclusive-lock`.
