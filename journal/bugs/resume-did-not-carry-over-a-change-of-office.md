# Resume did not carry over a change of office

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. Devices that a lost claim had dismissed were revoked for good. A device that had seen the resumer dismissed, and not put back, could never recover.

**Cause.** Only a charter can change who is in office, and `resume` made one first only if the resumer herself was no administrator in the backup.

**Fix.** It also does if a lost charter dismissed anybody, herself included. With the root keys elsewhere, that is one more signature. Believing every later charter's list was rejected: an administrator who never knew of a thief's dismissal would bring him back.

**Test.** `resume-revokes-a-device-that-only-lost-its-office`, `device-never-recovers-if-the-resumer-was-briefly-out-of-office`.
