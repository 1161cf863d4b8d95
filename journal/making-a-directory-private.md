# Making a directory with files private

Date: 2027-01-10. Status: current.

**The problem.** Only an empty directory could get readers of its own. The manual's own steps for a first import failed on that, and the obvious way on (remove, set the rule, copy again)
left the files in the history under the root's keys. A new reader of the root gets its newest secret, which leads to all before it. An independent test read a release key that way, with `--at`.

**Options**, weighed on paper.

| | hides | costs |
| --- | --- | --- |
| clients refuse to show that past | nothing from a client of one's own: every user can replay the history | |
| upload again, and purge every old version | contents, on honest servers; not names, targets or attributes | destroys versions and snapshots for everybody; 262,144 versions in all, ever |
| copy to a new zone, and swap | only the present | needs one of the others too; new inodes and writers; room under quotas; nested rules cannot move |
| **a break in the keys of the zone above** | all of it, on hostile servers too | each entry of that zone is encrypted again; later devices lose that zone's whole past |

The past is symmetric ciphertext under a key that the whole zone shares, and it is signed. So either the ciphertext goes, or newcomers never get that key. Only the second loses no data.
Each block has a random key, so the work is for each entry, and not for each byte.

**The directory keeps its tags.** The first plan gave it new ones, as an empty directory gets. But tags are in the paths of nested rules, quotas, locks, tokens and the links of protected directories, and the last two are signed.
With the tags kept, nothing moves and nobody has to wait. The price is that readers of the zone above can test guesses of the names that it has. Its [new names are hidden](hiding-new-names.md).

**A new action, which keeps the version.** A rename and a write could have done most of it. They would have made the administrator the last writer of every file, failed every conditional save under way,
and could not have reached a directory that a rule pins. `Reencrypt` swaps ciphertexts only. It is conditional for each field, and passes over what has changed: with a condition on the version,
one busy file would fail its whole batch, and its name, which writes leave alone, might never be reached.

**Interruptions.** The policy says that a break is unfinished, and the tree says what is left. So there is no record in any home, and any administrator can go on.
Readers hold both chains meanwhile. A newcomer would need both too, so `approve` is refused until the end: a warning could not take the key back.

**Hard links.** A write through one name copies its ciphertext to the others, so a file cannot span two zones. A check alone would race with a new link.
So the directory first gets a plain rule, across which no link can be made, and is checked after that.

**An empty directory that has had files** gets the same break, since that is how people were told to do it. The log of its path decides, with those of the paths that it came from.
An independent test then found four faults, all from looking only at today's zone above: a zone further out that once held the files, its readers missing from the report,
a `resume` that dropped a break, and zones inside whose past was lost for want of the outer zone's old key, though only its tags were needed.
A first draft took any rename for a past, which would have cost newcomers all history whenever somebody named a "New folder".

**Rate.** With one node in the same process on 32 cores, a zone of 20,000 symlinks took 2.45 to 2.48 s in three runs, and one of 200,000 took 4.00 to 4.11 s (`BenchmarkHidePast`, at "Let a directory that has files be made private").
Two seconds of each are the wait after a change of keys. The new tags that came later add two more.
