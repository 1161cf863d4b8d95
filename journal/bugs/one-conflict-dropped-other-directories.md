# One conflict in a replay dropped other directories' changes

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. 

**Cause.** A conflict holds back the later changes under its lease. The log had no leases, so all seemed to share one.

**Fix.** The log numbers them. A refusal that is no conflict, such as a quota's, holds back only what depends on it, as it does with no kill.

**Test.** `one-conflict-after-a-kill-drops-other-directories`.
