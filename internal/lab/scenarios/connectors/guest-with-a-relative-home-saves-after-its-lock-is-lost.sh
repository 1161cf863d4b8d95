#!/bin/bash
# After a mount ends while a lock is held, commands on that home save nothing until the holder has closed the file. A command that runs in another
# process, here a gateway's, and that names the home by a relative path as the manual's examples do, is not fenced. It saves over the next holder's confirmed update.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
need flock
cluster
save /lock ""
save /counter 0
mount_as bob
bobs_mount=$MOUNT_PID
mount_as carol
# Bob's script takes the lock and reads. Then his mount dies.
mkfifo go
flock bob/lock sh -c 'cat bob/counter >read-by-bob; read _ <go' 2>/dev/null &
await test -s read-by-bob
{ kill -KILL $bobs_mount && wait $bobs_mount; } 2>/dev/null
cd / && start bob gateway / && cd "$T" || broken "gateway"
must timeout 60 flock carol/lock sh -c 'echo "$(cat carol/counter)+carol" >next && cat next >carol/counter'
home=c/users/bob
control && home=$T/$home
echo "$(<read-by-bob)+bob" | "$FG" --home $home put - /counter
status=$?
echo >go
now=$(as alice cat /counter)
[ "$now" = 0+carol ] || fault "the former holder's put exited with $status, and replaced the next holder's 0+carol with $now"
