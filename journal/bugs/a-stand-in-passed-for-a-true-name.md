# A stand-in passed for a true name

Date: 2027-01-05. Status: current.

**How it showed.** Bob saved a file under the [stand-in](false-names-could-not-be-removed.md) for the tag of `GNUmakefile`, which takes no
client of his own. It opened as `GNUmakefile`, but was listed as a file whose name starts with a dot, with no warning. By reading, the
check that no false name hides a protected directory would have passed such a name too.
A [reviewer of the fixes for commands](../reviews/reviewing-commands.md) found this bug.

**The cause.** A name counted as true if it led to its entry, and a stand-in does.

**The fix.** A stand-in is never a true name. Such an entry is left out of listings with a warning, as any with a false name is.

**The test.** `TestAStandInIsNobodysTrueName`.

**The cost.** None.
