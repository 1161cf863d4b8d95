#!/bin/bash
# A node with S3 runs, and is idle. Its backup is restored elsewhere as a drill, with the same node.toml and so the same prefix.
# There a file is removed and expires. The copy must free nothing. CONTROL=1 has the original do one more read after the backup.
. "$(dirname "$0")/s3.bash"
unshare -n sleep 600 & far=$!; PIDS="$PIDS $!"
is_apart() { [ "$(readlink /proc/$far/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }; await "there is a second network" is_apart
there() { nsenter -t $far -n "$@"; }
ip link add near type veth peer name far netns $far && ip addr add 10.0.0.1/24 dev near && ip link set near up || exit 2
there sh -c 'ip addr add 10.0.0.2/24 dev far && ip link set far up && ip link set lo up' || exit 2
export NO_PROXY='*' no_proxy='*'
python3 "$(dirname "$0")/store.py" 9000 0.0.0.0 2>/dev/null & PIDS="$PIDS $!"; await "the store answers" s3 9000 "" -o /dev/null
found 0; use_store 0 9000 fs 1; sed -i 's/127.0.0.1:9000/10.0.0.1:9000/' $T/n0/node.toml; start 0; ready 0; save precious
"$FG" node backup $T/n0 $T/backup >/dev/null 2>&1 || bug "no backup"
cp -a $C/users/ada $T/drill-home
[ -z "$CONTROL" ] || ada ls / >/dev/null
is_recorded() { objects 9000 fs/history/ | grep -qE "/0*$(metric 0 node_epochs)[^0-9a-f/][^/]*$"; }
within 120 is_recorded || bug "the head is not recorded: $(objects 9000 fs/history/)"

mkdir -m 700 $T/copy; cp -a $T/n0/{key,genesis,node.toml} $T/copy
there "$FG" node restore $T/copy $T/backup >$T/log-restore 2>&1 || bug "no restore"
nsenter -t $far -n "$FG" node run $T/copy 2>$T/log-copy & PIDS="$PIDS $!"
drill() { there "$FG" --home $T/drill-home --timeout 120s "$@"; }
drill rm /precious && drill retention 4s 2>/dev/null || bug "the copy does not work"
is_over() { drill mkdir /$RANDOM$RANDOM; ! objects 9000 fs/blocks/ >/dev/null || grep -q 'nothing is freed there' $T/log-copy; }
await "the copy sweeps, or refuses to" is_over
rm -rf $C/users/ada/cache
ada cat /precious 2>$T/error | cmp -s - $T/saved/precious || shows "the running cluster has lost its file: $(head -1 $T/error)"
fine "the copy frees nothing"
