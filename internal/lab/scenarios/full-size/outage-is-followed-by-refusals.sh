#!/usr/bin/env bash
# docs/limits.md, "Overload": an outage causes no refusal.
# After an outage all devices have a backlog, and each gets about the same share (Least, internal/device/core.go:75). So a busy device's
# backlog goes on growing until the others' are served. internal/device/pace/window.go:276 and :258 take that for an overload, and :264
# then refuses all that has waited half a second, which includes the calls made during the outage.
# So that no machine's speed matters, the capacity is that of a link, of which the load takes 70%. CONTROL=1 has that link, and no outage.
# Runs only by name: it loads several cores for minutes, and sets up its case by their speed.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
mkdir $T/trace
awk 'BEGIN { for (i = 0; i < 120000; i++) printf "/d%d/f%d\t0\n", i % 200, i }' >$T/trace/tree.tsv
# For 100 s, three users list 12 directories a second each, and 110 others list 204 in all.
awk 'BEGIN { for (n = 0; n < 240 * 100; n++)
  printf "%d\t%d\tlist\t/d%d\n", n * 1000000 / 240, (n % 20 < 3 ? n % 20 : 3 + int(rand() * 110)), rand() * 200 }' >$T/trace/ops.tsv
up --nodes 1
replay $T/trace
await_start 113
sent() { awk '$1 == "lo:" { print $10 }' /proc/net/dev; }
sleep 5; before=$(sent); sleep 10
rate=$((($(sent) - before) / 7))
tc qdisc add dev lo root tbf rate ${rate}bps burst 256k limit 64m || broken "the link cannot be limited"
echo "the link carries $((rate / 1000)) kB a second"
sleep 5
if [ -z "$CONTROL" ]; then
  fault kill 0 || broken "the node cannot be killed"
  sleep 29
  "$FG" dev up $C --only 0 >/dev/null 2>&1 || broken "no restart"
fi
await_replay 180
[ $FAILED = 0 ] && fine "none of $OPS calls failed, and the p99 was $(report .read.p99_ms) ms"
were_refused || broken "calls failed otherwise: $(report '.problems[0]')"
shows "after an outage of 29 s, $FAILED of $OPS calls were refused as an overload"
