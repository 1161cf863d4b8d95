#!/usr/bin/env bash
# spec/cluster.md moves work away from a node that is much slower than the others, and the vote from a silent one. It promises nothing for
# a voter that answers but cannot keep up, though every restart of the cluster waits for each voter (docs/operating.md, "not voting yet").
# internal/server/raftlog/members.go:197 and :219 judge a voter by silence alone. A learner that is 1,000 entries behind is unfit (:291).
# Here one of five voters gets a fifth of the time that it needs, beside a learner that is up to date. CONTROL=1 leaves it all of its time.
# Runs only by name: it loads several cores for minutes, and sets up its case by their speed.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
GOMAXPROCS=2 up --nodes 6
has_voters() { [ $(metric 0 voters) = 5 ]; }
within 30 has_voters || broken "there are not five voters"
for n in 0 1 2 3 4 5; do
  if [ $(metric $n voter) = 0 ]; then learner=$n; elif [ $(metric $n leader) = 0 ]; then slow=$n; fi
done
[ -n "$learner" ] && [ -n "$slow" ] || broken "the roles are unknown"
replay --generate writes --users 20 --files 200 --scale 0.25 --duration 190s --max-gb 0.1
await_start 20
sleep 3; needs=$(percent_used 8 $slow)
share=$((needs / 5 > 5 ? needs / 5 : 5))
[ -n "$CONTROL" ] || { echo "voter $slow uses $needs% of a core, and is held to $share%"; hold $share $slow; }
since=; end=$((SECONDS + 170)); [ -z "$CONTROL" ] || end=$((SECONDS + 90))
while sleep 3 && [ $SECONDS -lt $end ]; do
  [ $(metric $learner voter) = 0 ] || fine "node $learner has been given a vote"
  ahead=$(metric $learner epochs); own=$(metric $slow epochs)
  [ $own -gt 0 ] || continue
  if [ $((ahead - own)) -gt 1000 ] && [ $(metric $learner ready) = 1 ]; then since=${since:-$SECONDS}; else since=; fi
  [ -z "$since" ] || [ $((SECONDS - since)) -lt 60 ] ||
    shows "voter $slow has been over 1,000 epochs behind for a minute, and now $((ahead - own)), yet learner $learner has not got its vote"
done
[ -n "$CONTROL" ] || broken "the voter was not far behind for long enough"
fine "no voter stayed behind"
