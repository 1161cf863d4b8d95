# A planted bug was no longer planted

**How it showed.** `TestPlantedBugs` failed: the campaign found nothing when a term started at the acknowledgement of its renewal.
That test found this bug; who ran it was not recorded.

**Cause.** Since grants are sealed first, a term starts in another place, and the edit changed only the one for `seal auto`.

**Fix.** It changes both, and the campaign finds the bug again.

**Cost.** None.
