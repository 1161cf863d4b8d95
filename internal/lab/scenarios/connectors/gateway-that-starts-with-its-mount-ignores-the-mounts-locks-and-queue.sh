#!/bin/bash
# Every answer of the gateway is fresh, any command on the home waits for deferred changes, and after a lost lock none saves.
# A gateway that starts just after a mount of its home, as two services do at boot, never learns of that mount. For as long as it runs it serves old versions
# of what a `--writeback` mount has closed, and its saves are not fenced by the mount's locks, so a former holder's PUT replaces the next holder's update.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
need python3 flock curl
cluster
must as alice mkdir /work
save /lock ""
save /counter 0
warm() { # A mount defers changes once it has been writing there alone.
	for _ in 1 2; do
		sleep 3
		for i in $(seq 30); do echo x >bob/work/w$i || broken "writing on the mount"; done
	done
}
# Bob's machine crashes with deferred changes, which the next mount saves before it is ready.
node=$(<"$C/nodes/0/pid")
mount_as bob --writeback
warm
kill -STOP $node
timeout 1 sh -c 'echo x >bob/work/first; sleep .2; echo x >bob/work/second' || broken "the writes were not deferred"
{ kill -KILL $MOUNT_PID && wait $MOUNT_PID; } 2>/dev/null
rm "$C/users/bob/socket" # only so that the next one can be waited for
# The network comes up a second after the mount and the gateway have started.
"$FG" --home "$C/users/bob" mount --writeback bob 2>mount.log &
bobs_mount=$!
await test -S "$C/users/bob/socket"
(sleep 1; kill -CONT $node) &
control && await grep -q 'mounted on' mount.log
start bob gateway --write /
await grep -q 'mounted on' mount.log

warm
old=$(python3 - "$URL" <<'PY'
import http.client, sys
c, old = http.client.HTTPConnection(sys.argv[1][7:]), 0
for i in range(200):
    with open("bob/work/w1", "w") as f: f.write(str(i))
    c.request("GET", "/work/w1")
    old += c.getresponse().read() != str(i).encode()
print(old)
PY
) || broken "GET"

# Bob's script takes a lock and reads. His machine is then paused for long enough to lose the lock.
mount_as carol
mkfifo go
flock bob/lock sh -c 'cat bob/counter >read-by-bob; read _ <go' 2>/dev/null &
await test -s read-by-bob
kill -STOP $bobs_mount
must timeout 60 flock carol/lock sh -c 'echo "$(cat carol/counter)+carol" >next && cat next >carol/counter'
kill -CONT $bobs_mount
status=$(ask PUT /counter -d "$(<read-by-bob)+bob")
echo >go
now=$(as alice cat /counter)
wrong=
[ "$now" = 0+carol ] || wrong="the former holder's PUT got $status, and replaced the next holder's 0+carol with $now;"
[ "$old" = 0 ] || wrong="$wrong $old of 200 GETs missed a write whose close had returned"
[ -z "$wrong" ] || fault "$wrong"
