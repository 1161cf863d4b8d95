#!/usr/bin/env bash
# A job mounts with "--stale 10s --writeback", and reads in its directory. FLAGS="--at now" does so in a snapshot that was made
# after the token. CONTROL=1 leaves out --stale.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
FLAGS=${FLAGS:---stale 10s --writeback}; [ -n "$CONTROL" ] && FLAGS=--writeback
keyed /out && echo hello | as bob put - /out/f && TOKEN=$(as bob token create /out) || exit 2
as alice snapshot add now >/dev/null || exit 2
FORKGUARD_TOKEN=$TOKEN mount_as job $FLAGS
[ "$(cat $T/job/out/f 2>$T/err)" = hello ] && exit 0
echo "a job's mount with $FLAGS cannot read in the token's own directory: $(sed 's/.*: //' $T/err)"
exit 1
