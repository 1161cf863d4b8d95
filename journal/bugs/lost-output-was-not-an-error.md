# Lost output was not an error, and the walk-through failed

Date: 2027-01-05. Status: current.

**How it showed.** `check` and `recover --forget` exited 0 when their output could not be written, and the list of cut-off saves
was then gone. The README's walk-through ended in an error.
A reviewer of the commands found these bugs at commit 17496af.

**The cause.** Both ignored the result of printing. The walk-through forked Alice too, so her save was also cut off, and she never
repeated it.

**The fix.** Both commands fail, and `--forget` empties the list only once it has been printed. The walk-through forks Bob alone.

**The test.** The scenarios `output-errors-are-ignored` and `readme-walkthrough-fails`, which runs the README's own lines.

**The cost.** None.
