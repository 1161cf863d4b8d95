#!/usr/bin/env bash
# The mount runs in a container, and a program outside reads a file. Another machine renames the file and its directory. The new path must open.
# CONTROL=1 runs the mount in this PID namespace.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
apart="unshare --pid --fork --kill-child"; [ -z "$CONTROL" ] || apart=
mkdir $T/alice; MOUNTS=$T/alice
$apart "$FG" --home $C/users/alice mount $T/alice 2>$T/alice.log & PIDS=$!; disown
for _ in $(seq 300); do mountpoint -q $T/alice && break; sleep .1; done
mount_as bob
mkdir -p $T/bob/d/staging && echo data >$T/bob/d/staging/out.part && cat $T/alice/d/staging/out.part >/dev/null || exit 2
mv $T/bob/d/staging/out{.part,} && mv $T/bob/d/{staging,release} || exit 2
[ "$(cat $T/alice/d/release/out)" = data ] || exit 1
