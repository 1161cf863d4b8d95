#!/bin/bash
# Overloads nodes that each get a fixed part of one core, and prints what each second answered.
#   overload.sh PROGRAM SCALE SECONDS [FLAGS OF dev load]
# It offers SCALE times the peak for SECONDS, with 5 s of a light load before and after.
# PERCENT of a core (default 15) goes to each of NODES (3). With KEEP, the nodes' logs and metrics are left in that folder.
set -u
fg=$(realpath "$1") scale=$2 seconds=$3
shift 3
T=$(mktemp -d) C=$T/c
trap 'kill $(jobs -p) 2>/dev/null; "$fg" dev down $C >/dev/null 2>&1; rm -rf $T' EXIT
go build -C "$(dirname "$0")/../cpushare" -o $T/cpushare || exit 2
GOMAXPROCS=2 "$fg" dev up $C --nodes "${NODES:-3}" >/dev/null 2>&1 || exit 2
# A new node spends a second or more of CPU on the first touch of its heap. With COLD that falls into the run.
[ -n "${COLD:-}" ] || "$fg" dev load --cluster $C --generate writes --users 4 --files 200 --scale 1 --duration 6s --no-leases --split-cores=false --quick-check >/dev/null 2>&1
metrics() { curl -s $(sed 's|.*|http://&/metrics |' $C/nodes/*/pprof); }
total() { metrics | awk -v name=forkguard_node_$1 '$1 == name { n += $2 } END { printf "%.0f", n }'; }
reads=$(total reads_total) epochs=$(total epochs) replays=$(total replayed_epochs_total)
scales=$({ yes 0.003 | head -5; yes $scale | head -$seconds; yes 0.003 | head -5; } | paste -sd,)
"$fg" dev load --cluster $C --generate open --no-leases --split-cores=false --duration 1s --scale $scales \
  --users 100 --files 2000 --max-gb 0.02 --quick-check --json "$@" >$T/out 2>$T/err &
load=$!
while [ "$(total reads_total)" -lt $((reads + 400)) ] && kill -0 $load 2>/dev/null; do sleep 0.1; done # until the replay has just begun
setsid $T/cpushare "${PERCENT:-15}" $(awk 1 $C/nodes/*/pid) &
[ -z "${KEEP:-}" ] || { mkdir -p "$KEEP"; awk 1 $C/nodes/*/pprof >"$KEEP/pprof"; }
wait $load
[ -z "${KEEP:-}" ] || { metrics >"$KEEP/metrics"; cat $C/nodes/*/log >"$KEEP/log"; cp $T/out $T/err "$KEEP"; }
[ -s $T/out ] || { cat $T/err; exit 2; }
logged() { cat $C/nodes/*/log | grep -c "$1"; }
echo "load $(cut -d' ' -f1 /proc/loadavg), $(logged msg=leading) leaders, $(logged 'faster node') hand-overs, $(logged 'much slower') times slow," \
  "$(($(total replayed_epochs_total) - replays)) replays of $((($(total epochs) - epochs) / ${NODES:-3})) epochs"
jq -c '.steps[5:-5] as $during | def rate(f): [$during[] | f] | add / length | round; def p99: [.read.p99_ms, .save.p99_ms] | map(round);
  {offered: rate(.read.count + .save.count), answered: rate(.answered), saves: rate(.answered_saves), each_second: [$during[].answered],
  answered_p99: [$during[].answered_p99_ms | round], before: [.steps[:5][] | p99], after: [.steps[-5:][] | p99],
  seconds, issue_delay_p99_ms, server_cpu_seconds: (.server_cpu_us_per_op * .ops / 1e6), max_node_rss_mb, failed, wrong, lost, alarms}' $T/out
