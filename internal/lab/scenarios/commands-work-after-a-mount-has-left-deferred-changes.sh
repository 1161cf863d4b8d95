#!/usr/bin/env bash
# A --writeback mount is stopped during an outage, and says that the next command saves its deferred changes. But it stays for a
# guest. When the servers are back, each command waits for its dead queue and fails, and nothing is saved. CONTROL=1: there is no guest.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && head -c 4M /dev/urandom | as alice put - /big >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
mkfifo $T/pager; exec 7<>$T/pager # a pager that nobody scrolls
mount_as bob --writeback --timeout 2s; MOUNT=${PIDS##* }
[ "${CONTROL:-}" = 1 ] || { "${BOB[@]}" cat /big >$T/pager 2>/dev/null & PIDS="$PIDS $!"; disown; }
sleep 1; mkdir $T/bob/d; for i in $(seq 300); do echo x >$T/bob/d/$i; done
"$FG" dev fault $C pause 0 >/dev/null 2>&1 || exit 2
timeout 1 sh -c "echo x >$T/bob/d/last"
kill $MOUNT; sleep 5
"$FG" dev fault $C heal >/dev/null 2>&1 && grep -q 'the next command' $T/bob.log || exit 2
timeout 60 "${BOB[@]}" --timeout 10s ls /d >/dev/null 2>$T/ls.log || shows "with the servers well, ls says: $(head -n 1 $T/ls.log)"
exit 0
