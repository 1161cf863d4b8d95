# For a second, a file that had replaced a directory was missed

**How it showed.** Another machine removed a directory and saved a file of that name. For up to a second, opening it for writing failed with `EISDIR`.
A reviewer of the mount found this bug at commit 17496af.

**Cause.** The kernel could remember a directory's name for a second, and refuses such an `open` without asking the mount.

**Fix.** The kernel remembers no names.

**Test.** The scenario `file-in-place-of-directory-is-missed`.

**Cost.** Every name on a path costs a request from the kernel, and without a lease or `--stale` a round trip. `find | xargs stat` five directories deep
took 1.7 to 3.6 times as long (one run on a busy machine). The tables in docs/mount.md were measured before this.
