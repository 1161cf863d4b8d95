#!/usr/bin/env bash
# A file that is moved in a synced folder must be saved at its new place before it leaves the old one (round.go:58), and an
# entry that cannot be synced is only to be named (docs/sync.md). Bob moves a directory to where he may not write, and leaves a
# symlink at the old name. The copy is refused, yet the files are deleted for everybody, and the link leads to nothing.
# Cause: removals that free a name run before any copy has been tried (internal/access/synced/plan/plan.go:194 and
# internal/access/synced/round.go:76 and 92), so the guard for moved files in mayTry has nothing to go by.
# CONTROL=1: he leaves no symlink.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
up
mkdir -p hers/manual hers/archive && echo one >hers/manual/intro && echo two >hers/manual/usage &&
  as alice sync hers /team && as alice rule set /team/archive --writers alice >/dev/null && as bob sync his /team || broken "first syncs"
mv his/manual his/archive/manual
control || ln -s archive/manual his/manual
as bob sync -v his /team
as alice sync hers /team
grep -rqx one hers --exclude-dir=.forkguard-sync && grep -rqx two hers --exclude-dir=.forkguard-sync ||
  bug "the move was refused, but its files are gone from the servers and from Alice's folder"
fine "the files stayed"
