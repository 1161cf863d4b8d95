#!/bin/bash
# A killed mount's deferred changes wait in the home, and are saved by the next mount or command. If a job uses the same home with `--home`, and
# one of its commands runs in another of its processes, that command takes the device's log of deferred changes for its own, cannot decrypt it, and empties it.
# The files, whose close had returned, are never saved. All that is left is the encrypted log in unsaved/, which no command reads.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
cluster
must as alice mkdir /work
must as alice mkdir /out
must as alice rule set /out --readers everyone
TOKEN=$(as bob token create --unattended /out 2>/dev/null) || broken "token create"
mount_as bob --writeback
for _ in 1 2; do # A mount defers changes once it has been writing there alone.
	for i in $(seq 30); do echo x >bob/work/w$i || broken "writing on the mount"; done
	sleep 3
done
for i in $(seq 30); do echo x >bob/work/w$i; done
must sync bob/work
kill -STOP "$(<"$C/nodes/0/pid")"
timeout 1 sh -c 'echo x >bob/work/first; sleep .2; for i in 1 2 3 4 5 6 7 8 9 10; do echo precious >bob/work/f$i || exit; done' || broken "the writes were not deferred"
{ kill -KILL $MOUNT_PID && wait $MOUNT_PID; } 2>/dev/null
kill -CONT "$(<"$C/nodes/0/pid")"

export FORKGUARD_TOKEN=$TOKEN FORKGUARD_HOME=$C/users/bob
flag=(--home "$FORKGUARD_HOME")
control && flag=()
"$FG" "${flag[@]}" gateway /out >url 2>job.log &
await test -s url
"$FG" "${flag[@]}" ls /out
unset FORKGUARD_TOKEN FORKGUARD_HOME

as bob ls /work >/dev/null
saved=0
for i in $(seq 10); do [ "$(as alice cat /work/f$i 2>/dev/null)" = precious ] && saved=$((saved + 1)); done
[ $saved = 10 ] || fault "only $saved of 10 deferred files were saved after a job's ls; $(grep -rls precious "$C/users/bob/unsaved" | wc -l) have a copy in unsaved/, which holds: $(cd "$C/users/bob/unsaved" && find . -type f)"
