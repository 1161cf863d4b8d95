# A test raced with a retention of one second

2027-01-05

**How it showed.** On a busy machine, `TestResumingFromABackupThatCannotAllBeAudited` failed once: its last `resume` said that the history after the chosen head had expired.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

**The cause.** That was true. The test needs a horizon, so it keeps history for one second, and it runs two more commands between choosing a head and signing it.
With a pause of four seconds there, `17496af` fails in the same way.

**The fix.** After the restore, a second administrator lengthens the retention. The horizon stays where it was, after the last amendment that both histories have, so `resume` has the same reason to doubt it.
The test demands all that it did.
