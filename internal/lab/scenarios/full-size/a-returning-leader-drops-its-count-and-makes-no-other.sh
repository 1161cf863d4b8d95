#!/usr/bin/env bash
# docs/storage.md: `cluster status` ends with the last count. docs/operating.md, ForkguardNotCounting: a count starts again with each new leader.
# A node drops its count within a second of losing the lead, even one that it finishes only later (internal/server/census/census.go:106).
# If it leads again, it still rests for four times as long as that count took (:94). So a cluster whose lead goes round its voters
# faster than they count never has a count. CONTROL=1 passes the lead to a node that has not counted, and leaves it there.
# Runs only by name: it loads several cores for minutes, and sets up its case by their speed.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
up --nodes 3
fill 700000 20 500
first=$(leader 0 1 2) || broken "no leader"
began=$SECONDS
timeout 60 "$FG" --home $C/users/alice cluster lost >$T/lost 2>&1 || broken "no count: $(tail -1 $T/lost)"
took=$((SECONDS - began)); echo "a count takes $took s"
[ $took -ge 6 ] && [ $(leader 0 1 2) = $first ] || broken "the count was too short, or the lead has moved"
pass_the_lead() {
  local old=$(leader 0 1 2)
  [ -n "$old" ] || return
  signal STOP $(pid_of $old); within 10 leader $(seq 0 2 | grep -v $old) >/dev/null; signal CONT $(pid_of $old); sleep 1.2
}
pass_the_lead
if [ -z "$CONTROL" ]; then
  for try in 1 2 3 4 5 6; do [ "$(leader 0 1 2)" = $first ] || pass_the_lead; done
  [ "$(leader 0 1 2)" = $first ] || broken "the lead has not come back"
fi
last=$(leader 0 1 2) || broken "no leader"
is_counted() { [ $(metric $last blocks_counted_timestamp_seconds) != 0 ]; }
limit=$((2 * took + 8))
within $limit is_counted && fine "the leader has a count"
[ "$(leader 0 1 2)" = $last ] || broken "the lead has moved again"
as alice cluster status 2>&1 | tail -1
shows "a count takes $took s, but $limit s after node $first got the lead back, it still has no count"
