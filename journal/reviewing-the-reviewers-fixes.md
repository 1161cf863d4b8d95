# Reviewing the reviewers' fixes

The fixes that came out of the second readings had themselves been read by nobody else. This reading found one new bug.

## Found and fixed

[A node that was cut off held up large saves](a-cut-off-node-held-up-large-saves.md). It came with the second opinion on blocks.

## What held when run

Honest changes of the policy left no directory unwritable. Eight random histories of 25 steps mixed demotions, appointments, enrolments, revocations, new and removed rules, and resumes from the newest head.
After each step every user saved in every directory, without waiting for an appointment. That test was not kept, as it takes over half a minute.

## What held by reading only

- **The escrow.** An upgrade from `17496af`, and a resume from between the two amendments of an appointment, since each resume replaces every key.
- **Endorsements.** Trying a head under each known key accepts only what a known node has signed. An endorsement of an earlier generation counts in no more cases than before.
- **The log.** A learner's disk never falls behind the log's base, so `saveTermStart` finds its entries. A ledger can work out the head at any expired size, so a survivor that was long away is not taken for another history.
  The changed tests of that commit are as strict as before.
- **The second opinion.** A single node skips it. With an object store, an error or silence leaves the first node's word standing.
- The truncating `open`, the dropped process events, the charge for lapsed turns, and the sightings.

## Doubts that were not run

- A node whose `Restore` has failed, and which then outlives lost ones, may ask a donor that is behind it. It would call that donor's history another one until it is restarted.
- That `pageSource.reread` grows with each read was [reproduced later, and fixed](a-mount-noted-every-read-of-a-stale-file.md).
