# Nobody got past the loss of a backup's last epochs

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of backups. After rot in the table that held them, `node restore` warned and exited with 0. Every device, and `resume`, then got no answer.

**Cause.** A device reached a state by replay, on vouches, or at a horizon. No vouch lies beyond the loss, and nobody can make one without replaying it. The node just closed the session.

**Fix.** The node now says why, and the device fails with `ErrLostHistory`. It is then treated as one with an alarm: `resume` and `recover` give it a successor.
An empty memory may jump to one trusted head. For `recover` and a newcomer that is the head which the root keys have signed. For `resume` it is the one given with `--accept-unaudited`.

- The first `resume` only asks for the servers' head. A successor that took it on trust would vouch for it, and its seals would later date a horizon, before the administrator had chosen.
- A device that has worked never skips by itself, so a false claim of a loss gains the servers nothing.
- The device's last structure may be lost too. Its successor then takes the counter and hash from the state.
- A spot check of a lost epoch stalled a device for ever. It now fails in the same way, and a chosen head excuses the picks before it.

**Not covered.** A stranded device that is no administrator's cannot `root claim`, since that takes no head on trust. A new home can: it takes office as a bearer, and then resumes.
An independent test found that this first failed, as a newcomer may have no successor. It now trusts the head itself (`new-device-cannot-resume-past-lost-epochs`).

**Test.** `nobody-can-read-a-restored-backup-whose-last-epochs-rotted` and `a-team-goes-on-past-a-backups-lost-epochs`, which both fail at 939509c, and `device/stranded_test.go`.

Each test in `internal/device/stranded_test.go` was seen to fail with one part of the fix undone: the error of a lost pick, the excuse of picks before the chosen head and its bound,
the trusted head's exemption from vouches and its bound, and the demand for an empty memory.
