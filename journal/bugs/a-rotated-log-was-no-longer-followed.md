# A rotated log was no longer followed

**How it showed.** If the listing that looks for a renamed log failed, or took over a second, `tail -f` never showed another line.
A reviewer of the mount suspected this bug, and a [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) reproduced it.

**Cause.** A failed listing was taken for one without the log.

**Fix.** The next look lists the directory again.

**Test.** `TestARotatedLogIsFoundAfterAListingHasFailed` in `internal/access/mount`.

**Cost.** One more listing after each that has failed.
