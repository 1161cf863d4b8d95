# Slow commits kept devices from their keys

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults. With syncs of 2.5 s, saves went on, but no device could fetch a key.

**Cause.** A node first catches up with the log, and gave that a fixed two seconds. Each retry began anew.

**Fix.** The limits for a barrier and for a marker grow with the time that the last one took, even if that came too late.

**Tests.** `no-device-gets-keys-while-commits-take-two-seconds`, `TestMarkersWaitLongerOnceOneHasComeLate`.
