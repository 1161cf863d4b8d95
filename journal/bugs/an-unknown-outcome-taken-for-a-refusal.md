# A mount took an unknown outcome for a refusal

**How it showed.** A line was appended once and was in the log twice, after a few seconds of false acknowledgements, a false "not enrolled",
or a home that was full for a moment. A `rename` or `close` that had failed with `ENOSPC` took effect later. An append that failed with `EINTR`
was written all the same, so that the usual retry doubled it. A file came back after `unlink`, when its first `fsync` had been interrupted.
Reviewers of the mount and of the defences against hostile servers found this bug at commit 17496af.

**Cause.** The device ended the wait for a signed update with `ErrMayApply`, and went on sending it. The mount treated that like any other
error: it told the program, or saved the draft again on top of its own first attempt.

**Fix.**

- The mount's updates are patient (`Client.ApplyPatiently`, `internal/device/patient.go`). Once one is signed, only its outcome, a signal or an alarm ends the wait.
  If no node is answering, a read comes first, so that a revoked device fails before it signs.
- An update whose record does not fit on the disk is forgotten, and its counter is used again. A torn record cannot be read back and nothing
  was sent, so this is the same as a crash at that moment. A journal that is nearly due to be replaced is replaced before signing.
- Every save of a draft goes on when its caller is interrupted, and keeps the file's lock, so that the next call on the file finds the outcome.
- A draft whose outcome is still unknown is never saved again, and `ErrMayApply` always gives `EIO`.
- An append whose bytes are in the draft has succeeded. A truncation by path that fails is dropped.

**Tests.** `patient_test.go` in `internal/device`, `outcome_test.go` in `internal/access/mount`, and the scenarios `lying-servers-double-an-append`,
`full-home-appends-twice`, `append-is-saved-twice`, `full-home-applies-failed-rename`, `failed-close-lands-later`,
`interrupted-append-is-written-twice` and `removed-file-comes-back`.

**Cost.** Availability. A call whose update is under way when the home fills up, or the servers begin to lie, waits until that has ended,
where it used to fail. One that is under way when the device is revoked waits until it gets a signal. The first update on a new connection takes one more read.
