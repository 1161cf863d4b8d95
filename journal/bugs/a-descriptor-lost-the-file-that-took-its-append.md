# A descriptor lost the file that took its deferred append

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount suspected it from the code. A deferred `>>` created a file whose name another machine took first. The line arrived there, but later ones through that descriptor failed.

**Cause.** The open file never learnt an ID.

**Fix.** It gets that of the other file, if both have one owner. Otherwise nobody has checked its right to write there.

**Test.** `TestADescriptorGoesOnWithTheFileThatTookItsDeferredAppend`.

**Cost.** None.
