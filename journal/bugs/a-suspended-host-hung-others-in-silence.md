# A suspended command hung all others in silence

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of daily work. After Ctrl-Z on `watch`, even `status` waited for ever and said nothing.

**Cause.** The notice's timer started only after the host's first answer. A guest that was already running had no notice at all.

**Fix.** The timer starts first. A running guest asks every two seconds whether its host answers, says so if not, and then leaves at a signal. It still has to wait, since the suspended process has the device's counter.

**Test.** `TestASuspendedHostIsNamed`.
