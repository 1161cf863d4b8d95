# Restore left hard links parted

Date: 2027-01-09. Status: fixed.

**Found by** an independent test with random restores.

**How it showed.** One of a file's two names was removed. Restoring their directory brought it back as a copy.

**Cause.** A restore linked only the names that it made itself, and a diff passes over a name whose contents are the same.

**Fix.** If anything that differs has links, the plan lists the directories that hold links in either state. It keeps one present file for each of the old ones, links the other names to it, and parts those that
were not one file. That also mends a restore that was stopped between two names. One file is kept under each rule, since no link crosses rules.
The model test showed that a first version missed every restore of `/`, which has no entry to count its links.

**Cost.** Those listings. And a file that is still the old one may have names outside the path, whose count of links then rises again.

**Tests.** `restore-of-a-whole-tree-leaves-hard-links-parted`, `TestRestoreJoinsAndPartsNamesThatLookUnchanged`, `TestRestoreLinksTheNamesUnderEachRule`.
