#!/usr/bin/env bash
# docs/mount.md: deferred changes that cannot be saved are kept in unsaved/, beside a copy of each file. A job's --writeback
# mount is killed during an outage, and its token then expires. Every later command fails before it has read the changes out,
# so they stay in the encrypted log for good, and status says that they are waiting to be saved.
# CONTROL=1: the token lasts.
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && keyed /out || exit 2
ttl=12s; [ -z "${CONTROL:-}" ] || ttl=1h
TOKEN=$(as bob token create --ttl $ttl /out 2>/dev/null) || exit 2; ends=$((SECONDS + 14))
job() { FORKGUARD_TOKEN=$TOKEN as job "$@"; }
FORKGUARD_TOKEN=$TOKEN mount_as job --writeback; mount=${PIDS##* }
sleep 2.2 # Nobody else may have written there for two seconds.
for dir in a b c d e files; do mkdir $T/job/out/$dir && sleep .1 || exit 2; done
node=$(cat $C/nodes/0/pid); kill -STOP $node
timeout -s KILL 1.5 bash -c 'for i in $(seq 100); do echo "result $i" >$0/w$i || exit; done' $T/job/out/files; closed=$?
kill -9 $mount
[ $closed = 0 ] && sleep $((ends - SECONDS)); kill -CONT $node
[ $closed = 0 ] || exit 2
for _ in 1 2 3; do job ls /out 2>&1 >/dev/null | tail -1 | cut -c1-200; done
as alice get -r /out $T/saved || exit 2
found=$(cat $T/saved/files/* $C/users/job/jobs/*/unsaved/*/* 2>/dev/null | grep -a '^result ' | sort -u | wc -l)
[ $found = 100 ] && exit 0
echo "of 100 files whose close had returned, $((100 - found)) are neither saved nor in unsaved/; status says: $(job status | grep deferred)"
exit 1
