# An unattended job's note need not prove its fork

Date: 2027-01-09. Status: open.

**Found by** a review of the manual against the promise of one exchange. With no server, a colleague whose history has gone on is told "unproven". She then finishes nothing until a server answers, which raises her alarm.

**Cause.** Nothing in her window is about that job, since [jobs have no pins](countersigning-jobs.md).

**Why it stays.** No code was written for this. [The argument for copied homes](a-fork-was-only-unproven.md) carries over, since the jobs of a token are copies that hear nothing of each other.
Take one world in which the job works honestly and ends, and one in which the servers give it a branch while another job does as much on hers. Its note is alike in both. If she has jumped over those epochs, all that she holds differs only in hashes.
To tell the two apart for any of k jobs she needs some bits about each, and the servers choose k by waiting.

| way | why not |
| --- | --- |
| A pin for each job, for ever. | It works, at 36 bytes a job in every device's tally and note. At 100 jobs a second a note loses its window in ten minutes, and with it the proof for all devices. |
| Pins that end, or numbers that are used again. | The model refutes both. |
| Counters in the vector, which jobs share. | That was the trial for copies. Later jobs cover the mark. |
| The job waits for somebody who stays. | That is a countersigned token, which is the default once two listeners are named. |

**Test.** `an-unattended-jobs-note-does-not-prove-its-fork` and `a-copied-homes-note-does-not-prove-its-fork` are expected to fail.
