#!/bin/bash
# A crashed writer of a protected directory holds up readers for about a second, and other writers for eight.
# The nodes are 40 ms apart, so that a put there takes a second or two. Six puts wait for their turns and are killed.
# The next put then waits for about 100 s, and a command with the default timeout fails. A read can wait for 7 s.
# Cause: a place in the queue lapses after 4,096 epochs (internal/core/state/queue.go:43) and a turn after 256, and the nodes make the empty
# epochs one at a time through the log (internal/server/frontend/reservations.go:21 and 35). The bound holds only at 500 epochs a second.
# CONTROL=1 lets the six puts finish.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
up --users alice,bob,w1,w2,w3,w4,w5,w6
as alice mkdir /keys && as alice rule set /keys --writers everyone --protected >/dev/null || exit 2
echo x >$T/x
for u in bob w1 w2 w3 w4 w5 w6; do as $u put $T/x /keys/$u || exit 2; done
for n in 0 1 2; do "$FG" dev fault $C slow $n >/dev/null || exit 2; done
for wait in 2.5 2 3; do
  PIDS=; for w in 1 2 3 4 5 6; do "$FG" --home $C/users/w$w --timeout 100s put $T/x /keys/w$w & PIDS="$PIDS $!"; done
  [ "${CONTROL:-}" = 1 ] || { sleep $wait; kill -9 $PIDS; } 2>/dev/null
  wait $PIDS 2>/dev/null; began=$SECONDS
  if ! timeout 40 "$FG" --home $C/users/bob --timeout 100s put $T/x /keys/bob; then
    shows "$((SECONDS - began)) s after other writers were killed, a put in the protected directory had not been saved"
  fi
  echo "ok: the next put took $((SECONDS - began)) s"
done
