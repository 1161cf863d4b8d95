# Relative paths meant the root

Date: 2027-01-05. Status: current.

**How it showed.** In a working directory that had been removed, `put -r . /out` began to publish the whole machine, and `get /f
x` overwrote `/x`. `put -r "$UNSET" /out` published the working directory. All exited 0.
A reviewer of the commands found this bug at commit 17496af.

**The cause.** The error of `Getwd` was dropped, and a local path was made by joining the directory, a slash and the name, even if
either was empty.

**The fix.** `app.local`, through which commands pass their local paths, fails in both cases. Absolute paths still work in a
removed directory.

**The test.** The scenarios `deleted-working-directory-means-root` and `empty-local-path-publishes-the-working-directory`.

**The cost.** None.
