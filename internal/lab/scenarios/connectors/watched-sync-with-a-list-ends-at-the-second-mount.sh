#!/bin/bash
# `sync --watch` goes on until it is signalled, also when a mount takes its home. With --exclude-from it ends with "forkguard: EOF" when
# the home is mounted for the second time, and the folder's edits are no longer sent.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
cluster
mkdir folder
echo '*.o' >list
flags=(--exclude-from list)
control && flags=(--exclude '*.o')
"$FG" --home "$C/users/bob" sync --watch "${flags[@]}" folder /team 2>sync.log &
sync=$!
await as alice stat /team
for round in 1 2 3; do
	mount_as bob
	echo text >folder/f$round
	for _ in $(seq 200); do as alice stat /team/f$round >/dev/null 2>&1 || ! kill -0 $sync 2>/dev/null && break; sleep .1; done
	as alice stat /team/f$round >/dev/null 2>&1 || fault "under mount number $round, the sync sends no edit: $(tail -n 1 sync.log)"
	must umount bob
	wait $MOUNT_PID
	sleep 2
done
