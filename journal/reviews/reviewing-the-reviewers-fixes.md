# Reviewing the reviewers' fixes

The fixes that came out of the second readings had themselves been read by nobody else. This reading found one new bug.

## Found and fixed

[A node that was cut off held up large saves](../bugs/a-cut-off-node-held-up-large-saves.md). It came with the second opinion on blocks.

## What held when run

Honest changes of the policy left no directory unwritable. Eight random histories of 25 steps mixed demotions, appointments, enrolments, revocations, new and removed rules, and resumes from the newest head.
After each step every user saved in every directory, without waiting for an appointment. That test was not kept, as it takes over half a minute.

### Appointees

`appointedBy` in `client/appointees.go` was read a second time, and run on 400,000 random histories of up to 15 amendments. Their signers included a stolen key, its owner and the thief's other devices, and some amendments held several edits.
Each honest administrator's device then revoked that key, or demoted its user. That test called the functions directly, and was not kept.

- No device that the thief had enrolled was an administrator's after any of the 375,956 dismissals that named nobody, or after any of the 988,246 with `--appointees revoke`.
- `--appointees revoke` never took the rights of a caller that was not itself dismissed.
- If a key dismisses itself, all other administrators may be its appointees. `--appointees revoke` is then refused with "the last administrator cannot be removed", and changes nothing. That was run on a node too.
- A founder's new laptop still revokes her old one without a flag if she has approved only ordinary users.

By reading, [the open case](../bugs/what-a-thief-leaves-behind.md#what-is-left) reaches further than it seems. The ordinary user's device that goes unnamed becomes an administrator's if that user is appointed later.
A thief can invite that: he enrols a device for an administrator, and demotes her before the revocation.

## What held by reading only

- **The escrow.** An upgrade from `17496af`, and a resume from between the two amendments of an appointment, since each resume replaces every key.
- **Endorsements.** Trying a head under each known key accepts only what a known node has signed. An endorsement of an earlier generation counts in no more cases than before.
- **The log.** A learner's disk never falls behind the log's base, so `saveTermStart` finds its entries. A ledger can work out the head at any expired size, so a survivor that was long away is not taken for another history.
  The changed tests of that commit are as strict as before.
- **The second opinion.** A single node skips it. With an object store, an error or silence leaves the first node's word standing.
- The truncating `open`, the dropped process events, the charge for lapsed turns, and the sightings.

## Doubts that were not run

- A node whose `Restore` has failed, and which then outlives lost ones, may ask a donor that is behind it. It would call that donor's history another one until it is restarted.
- That `pageSource.reread` grows with each read was [reproduced later, and fixed](../bugs/a-mount-noted-every-read-of-a-stale-file.md).

## Damaged ledgers and failed writes

This reading attacked the last fixes to the replacing of ledgers, and to a mount's failed writes.

| what went wrong | state |
| --- | --- |
| [A write that failed halfway changed earlier bytes](../bugs/a-failed-write-changed-earlier-bytes.md) | fixed |
| [A failed write through a mapping undid another machine's save](../bugs/a-failed-write-undid-another-machines-save.md) | fixed |
| [An empty ledger displaced the one that was set aside](../bugs/an-empty-ledger-displaced-the-one-set-aside.md), and a stale one stayed for ever | fixed |
| [A crash between two renames left no ledger](../bugs/a-crash-between-two-renames-left-no-ledger.md) | fixed |
| [A successor could lack a ledger's last checkpoint](../bugs/a-damaged-node-took-an-older-ledger.md) | fixed |
| [A survivor without a ledger took one of another history](../bugs/a-survivor-took-a-ledger-from-another-history.md#a-survivor-without-a-ledger) | fixed |

**Held when run.**

- A campaign of 30 `flipped-bits` faults on three nodes.
- Three trials on real processes, in which all three ledgers had a bad bit, while one client saved, backups ran and nodes were killed. The nodes kept 20 KiB of log, and asked for a ledger every 5 s. No save was lost.
  In two trials all nodes ended whole. In the third, two were serving but still damaged when it ended, 20 s after the last kill.
  Saves paused for up to 25 s, and no backup ended within its 8 s. The likely cause is that Pebble searches each bad block for the flipped bit, and these had 400 KB. That was not profiled.
- A failed write to a full home, beside dirty pages of a mapping. Those were saved, or `msync` failed. None of the refused bytes was saved.
- `SIGKILL` and `SIGTERM` while the mount waited for the kernel's locked page. The write returned within a second, and no thread was left.

**By reading only.** A node whose fetch fails opens its own ledger again, so none stays out of service for that. In a cluster of two that are both damaged, a second fetch always fails, as the fetching node gives no patch meanwhile.
If load outruns every first fetch, they serve and stay damaged until it eases. The ten seconds for a look at `/proc` leave one goroutine waiting until the `exec` ends, and hold no lock.

**Changed tests.** The helper of `TestASurvivorThatForgetsItsWriteOffLosesNothing` forgets only the entries that remove voters, and the check of what Machines apply forgets nothing.
It would have missed such entries behind one of a later term. It now counts those as a trace too, which is stricter, and 300 seeds pass.

## Kept ledgers, writers under a stale view, and long lineages

This was a short reading of the last three fixes. It found one bug, which is fixed: [a ledger that a node had kept was deleted for the next](../bugs/a-kept-ledger-was-deleted-for-the-next.md).

**Held when run.**

- An open that the mode forbids, with or without `O_TRUNC`, ends with `EACCES` and leaves no draft, handle or mark. It does now end a stale view, which costs only time.
- 1,600 missed lookups by `exec` and by readers left no goroutine in `askWithin`.

**By reading only.**

- Under `--allow-other` and `--at` the kernel refuses before the mount is asked to open, so the new order of the checks changes nothing there.
  Elsewhere, a forbidden open can now report that no server answers, where it gave `EACCES`.
- A reader's miss asks a server if the look at `/proc` takes over 20 ms. The answer is then only fresher.
- All of a node's ledgers are inside `data/`, so none comes back after that is emptied. If an operator removes only `data/ledger`, a `ledger.old` that a crash left beside it takes its place.
- The last change to `wouldBeRefused` alters no verdict in a team with under 8 MiB of amendments.

**Changed tests.** Four cases of the workload `overtaken` now replace `f` by a rename. The old ones demanded that a stale view show a new name at once, which is promised only to those who open it for writing.
The calls and the results that they demand are the same, and no error is excused. Removing a file and making it anew is still tested, by `TestAStaleMountRenamesAFileThatItsViewShowsAsALinkToTheTarget`,
`TestAStaleMountLocksNoFileThatItHasFoundToBeReplaced` and the scenario `stale-flock-has-two-holders`.

## A colleague's changes of names

This reading attacked [the fix that made journals version 5](../bugs/save-again-missed-a-colleagues-links.md).

It found [three cases that still lost a version without a word](../bugs/save-again-missed-a-colleagues-links.md#older-records-and-copies-of-a-home): a save that an older Forkguard had recorded,
a rename that was seen just before an upgrade, and a rename by another copy of the home. All three are fixed.

**Held when run.** The programs of `17496af` and `871394b` each wrote a home, a record of saves and a list of cut-off changes, and the new one read them without an alarm.
The upgrade came before the last saves, before `recover`, or between that and `--save-again`. Each time the newest version got the name, the moved one was kept beside it, and a left removal made the exit code 1.

**By reading only.** Every entry of the journal holds the number together with its head, so a crash takes back both or neither, and the next reply brings both again.
No check of a reply reads the number, so it cannot fail a call or raise an alarm.

**Changed tests.** The two tests that were marked are stricter now, as a left change no longer excuses the loss. The case "a link that a colleague had removed" expects one more kept version.
The random test's new excuses apply only to its new histories, in which Alice works on the cut-off side. One lets a text from before the split be missing if any change of hers was left.
That is wider than it need be, but it never covers a text that Dave wrote, and about 90 histories that were watched did not use it.
