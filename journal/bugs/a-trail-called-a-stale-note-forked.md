# A trail called a stale note "forked"

Date: 2027-01-09. Status: fixed.

**Found by** following a lead from an independent test of [trails](an-unattended-jobs-note.md). After an honest restore and a `resume`, `compare` of a note from just after the backup said "forked" and exited with 4. c5aac43 refuses it as stale, with 1.

**Cause.** A stale note is "forked" if only its reader can see the conflict, so that its author gets told. Trails made that true of every note that a restore cuts off.

**Fix.** A stale note that only a trail rules out is refused as stale and cut off. Its author is still sent the reader's note.

As in c5aac43, one that the reader's policy rules out is still "forked", with no alarm and a message that says why: [servers can hide a real fork](../../docs/notes.md#limits) behind the same bytes.

**Test.** `a-note-that-an-honest-restore-cut-off-is-stale`, which failed without the fix.
