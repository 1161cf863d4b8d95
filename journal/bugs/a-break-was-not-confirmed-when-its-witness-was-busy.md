# A newcomer waited a term because a user was asked only once to confirm a break

**How it showed.** On a machine that was short of CPU, `TestANewcomerDoesNotWaitOutABreakThatAnIdleUserCanConfirm` failed with "the read took 3.5 s".
A run of [CI on a busy host](ci-failed-on-a-busy-host.md) found this bug.

**Cause.** When a lease is broken on one user's word, the node asks other users to confirm that its term has passed. It asked once.
A client that had a seal in flight just then, or had not yet held the head for a term, said nothing. On a quiet cluster every newcomer then waited a term.
The test was wrong too: it timed the whole of opening a home and reading, which a busy machine can stretch beyond a term.

**Fix.** The node asks again until the break is confirmed, with pauses that grow by a quarter each time. The test now waits for the confirmation itself, while no user works.

**Test.** `TestUsersAreAskedAgainUntilABreakIsConfirmed` in `internal/server/frontend`.

**Cost.** While a break stays unconfirmed, up to four clients get about twenty empty frames in the first minute, and ever fewer afterwards. They may answer with a seal.
