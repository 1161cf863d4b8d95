# Saving a state again, and not a list of changes

Date: 2027-01-10. Status: current. It replaces [a rename and its refill as one update](a-rename-and-its-refill-as-one-update.md), and the repeating of [saving again](saving-again.md).

**The problem.** `recover --save-again` repeated changes one by one. It always made those that create, and left those that remove or rename whenever it had a doubt.
An independent test of a team's daily work showed what that does to programs: [a damaged SQLite database, a commit undone, and `latest` at half a release](bugs/save-again-left-a-state-that-the-device-never-had.md).
Each earlier round had added a rule for one sequence: looking ahead for lost contents, putting back what had made way, reserving room, and staging spans.

| option | outcome |
| --- | --- |
| One more rule: leave a write together with its removal | On paper only. It mends journals, but not `latest`, nor a commit whose objects are left. |
| Repeat whole updates in order, and stop at the first doubt | On paper only. It is the least code. But a colleague's unrelated rename would stop it for good, it would stop with a journal in place, and a large database stops it at its first version although the user has the last. |
| Play the list in memory, and merge one state into the tree | Built. |

**Which state.** Any beginning of the updates is a state that the device had, but some are bad places to stay: a file just emptied, or a lock file just made.
The play notes such stretches, and the choice goes back to before each that cannot be finished. That can be far, if a file that was made early is removed after the stuck change. It errs towards saving less, and `--skip-stuck` saves the rest.
Only the contents of the chosen state are needed. So one copy of a database, saved by hand, stands in for all its lost versions.

**The merge goes by paths**, since "as if the colleague had saved later" is a statement about paths. A directory is renamed whole if nobody has saved in it, and else entry by entry.
We first meant to store where each entry had gone. It is enough to log the stamps of the run's own updates: an entry with such a stamp, or with its version from before the split, is the device's.

**A doubt no longer leaves anything in the list.** A file whose removal may do harm is renamed to `NAME.cut-off`, so its own name is as the device had it.
A file that the device made and removed must not stay, but a colleague may have linked it in between. The random histories found that at their first seed. Such a version is saved and removed again, so the log has it.

**Gaps.** A record that has wrapped, or has lost its end to a power cut, cannot give a state that the device had, so that stops the command.
A killed process loses only updates that nobody saw succeed, and stopping there would be common and useless. The record's marker now holds the kernel's boot ID, which tells the two apart on Linux.

**Wrong guesses.** We took all names of a file to share one version; each has its own until the file is written. We took a colleague's new link to change the file's version; it does not, so a write reached her name.
And a directory that is renamed into place can refill names that were cleared below it, which the first stretches missed.

**The cost.** Versions that the device replaced on the way are no longer saved to the log. A stuck change now holds back unrelated later ones until the user mends it or gives a flag.

On one node, on a machine that was shared and overloaded, one run each: 1,000 small files were saved again in 2 s, against 72 s before. Ten took 5 s against 1 s, which we put down to the load, as the larger run shows.
