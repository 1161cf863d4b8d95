# Whoever was shut out of a directory lost its snapshots

Date: 2027-01-09. Status: fixed.

**Found by** a review of the fixes to the past. Once a directory had got readers of its own, or had lost one, those left out were refused in its earlier states too.

**Cause.** A read of an old state first made its tags under the present policy, and stopped there for want of keys.

**Fix.** It then asks for the policy of that state, and uses its keys. That costs one more read, in this case only. It shows nothing new: a former reader keeps the old keys anyway. A job is still refused, and `log` still starts from the present keys.

**Test.** `TestWhoeverIsShutOutStillReadsEarlierSnapshots`. `TestThePastUnderRandomRules` now has such a reader too.
