# Entries with false names could not be seen or removed

Date: 2027-01-05. Status: current.

**How it showed.** A writer stored a file with a name's true tag and nonsense for the encrypted name. It opened by its path, but
`diff` did not show it and `restore` left it. Entries with tags of no name could fill the root for good, and thousands of links
with false names defeated `rm -r`.
A reviewer of the defences against hostile users found this bug at commit 17496af.

**The cause.** Every change addressed its entry by a name, and listings and diffs dropped an entry that had none.

**The fix.** `.forkguard-unnamed-` followed by a tag in hexadecimal is a name that leads to that tag. `diff` shows such an entry
under this stand-in, so `restore` removes it, and a removal in parts goes by it too. Listings still leave the entry out, and their
warning gives the stand-in for `rm`.

**The test.** `TestDiffShowsAndRestoreRemovesEntriesWithFalseNames`, `TestAnEntryWithAFalseNameIsRemovedByItsStandIn` and
`TestThousandsOfLinksWithFalseNamesGoWithTheirDirectory`.

**The cost.** Names of that form are no longer hidden from the servers, and earlier versions give them other tags.
