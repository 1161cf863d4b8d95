# Countersigning jobs: forks are proved, and nothing is kept for a job

Date: 2027-01-08. Status: a design and a model, from before any code. No figure below about jobs was measured. [Building tokens](building-tokens.md) says how far the code has come.

## The problem

A build job starts from an empty home, under a token, and lives for minutes. Its note and a colleague's should prove a fork, as two devices' notes do.
But 10,000 may be alive and 100 start each second. After a million, a tenth of them killed, the policy, the vector, `seen`, the pins, a newcomer's first reply and a node's memory must be within 10% of before.

The plan was that a job's pins end with it, and that it succeeds only once its last seal is acknowledged. [The model](modelling-pins.md#a-limit) refuted that.
The servers end the job on the other branch too, and a colleague who only reads has an old vector, with which no seal can clash.

## Options

| design | what goes wrong | found |
| --- | --- | --- |
| Pins end with the job, and it seals last. | The above. | model |
| Pins stay, as a revoked device's do. | 100,000 killed jobs leave up to 3.6 MB in every tally. | model, which finds what is left; the size is arithmetic |
| The end sets a flag and leaves `seen` alone. | Then the number cannot be used again, and a million entries stay. | paper |
| Numbers are used again, and `seen` goes on rising. | On the other branch the servers give the number to the next job, whose honest release covers the first one's receipt. | model |
| `seen` goes by the job's key, and all jobs' pins lapse after a minute by the users' clocks. | 16,000 entries of about 12 bytes in every tally, and 10,000 releases a second in the log. And it buys little: an empty home cannot tell how old a head is, so servers start the job from one whose size has lapsed already. | paper |
| The note carries the vouches for the job's head. | A vouch is in no history, so the other note holds nothing that it could contradict. | paper |
| **A person's device countersigns.** | Chosen. | model |

Any design that keeps something for a job must drop it some day, and the servers can then say that they have. So the mark must be somebody's who stays.

## The design

A person's device has a `seen` for ever, and only its own signature raises it. Once that `seen` reaches the size of a job's receipt, the device has signed a view that holds the receipt. It has **countersigned** it.
It can never sign a view on another branch, so there its `seen` stays below the fork. Now take the job's note and a colleague's from the other side:

- if the colleague's receipt is no later than the job's head, the job's window rules it out, as today;
- if the colleague's window covers the job's head, it has another root there, as today;
- otherwise the colleague's tally is the later one, and the countersigner's `seen` has fallen in it.

The countersigner need not be present, and does not know of the job. One release countersigns for every job that is alive.

| rule | without it, in `model/pins` |
| --- | --- |
| A job's ticket pins nothing. | A killed job leaves a pin. |
| A job's number has no `seen`, so jobs countersign nothing. | It leaves an entry, and the next job hides its fork. |
| A job succeeds only once its last receipt is countersigned. | With a seal in its place, notes miss the fork. |
| The `seen` must reach the receipt, and not only its base. | Notes miss the fork. |
| It must be in the tally of an accepted head. | Servers make one up. |
| A `seen` that is lower in the later of two tallies is a fork. | Notes miss the fork. |
| That holds only within one generation. | An honest restore raises an alarm. |
| A `seen` that does not fall shows nothing. | A copy of the countersigner's home makes a fork "consistent". |
| A job's note is never sealed. | Two jobs are "consistent" across a fork. |
| A job's receipt never counts as absent. | Honest notes raise an alarm. |
| Nor is it evidence of a lost pin. | It convicts honest nodes. |

Two old rules matter to jobs too, and have counter-examples of their own: a signed view is on disk, and a release's view is on the history.
The countersigners must be enrolled devices of as many users as must vouch, each of whom may vouch. One is then honest whenever vouches can be believed. The model takes that as given, and has only that one.

## Exactly what is left

- **A job gives out results before they are countersigned**, so each still takes one round trip. Only its success waits: the exit status, `Close`, or a note that it is asked for. With `seal always`, each result waits.
- **A killed job** leaves a note in its home. If any result that it had since the fork is countersigned in that note, the note proves the fork, to anybody and at any later time. If none is, the first two cases above still give "forked".
  The third gives **"unproven", and never "consistent"**. The colleague then has a floor, and finishes nothing until the servers prove it, which they cannot. We see no way around this with one round trip and nothing kept, since an honest job that was killed long ago leaves just such a note.
- To bound that, a job is to finish nothing while a result of its own has lacked a countersignature for ten seconds. The model has no time, so that rule is not in it.
- **Honest notes of jobs** are mostly "unproven" until a server answers, since no pin shows them consistent.
- **With too few people's devices connected, no job can succeed.** Servers could be showing it a branch that nobody else will ever see, and it cannot tell that from an empty office.
  A company's listening devices are enough. A token's maker can waive the wait, and all jobs of that token then stand as killed ones do.
- **Copies and stolen keys.** If every countersigner's key also signs on the other branch, the verdict can be "unproven".
- **Across a resume** the countersigner may have recovered, so only the first two cases hold. Hostile servers with a job and a resume were not searched.

## What it should cost

| | after a million jobs | why |
| --- | --- | --- |
| policy | as before | Tokens are in the registry, and jobs nowhere. |
| `seen`, pins | as before | Jobs have none, alive or dead. So a job's end is no event, and a kill needs no clock. |
| vector | as before | No note needs a job's counter now, so it is in the registry. |
| a newcomer's first reply | as before | It is made of those four. |
| a node's memory | about 100 bytes of registry for each slot, of 16,384 at most | A job that only reads takes none. One that writes borrows a slot for its counter and stamps, and any job may take any slot, as in f39a399. |

While jobs wait, nodes ask the vouchers for a release. So the end of a job costs one more round trip, and near the nodes a sync, an epoch and a vouch. Jobs put no releases into the log.
An empty home still fetches the whole policy and tally, which is the real cost of 100 starts a second, and is not solved here.

## Wrong guesses

- `seen` was first compared between any two tallies. The search with a restore refuted that in twelve steps.
- "A job's note is never sealed" seemed to be needed against a colleague who seals. Two million states had no counter-example, since her seal raises her own `seen`. It takes two jobs.

## The searches

They replace those of the old plan. All of the model's searches in CI now take 28 to 31 s of CPU, where they took 24, at a load average of 160. With `-deep`, the largest search with a job has 7.5 million states, and walks through 49 million more found nothing.
The scopes are small: three epochs, and at most three devices.
