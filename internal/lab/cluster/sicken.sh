#!/bin/bash
# Loads a new cluster for 12 s, harms it from the fourth second on, and prints the waits of each second.
#   sicken.sh PROGRAM HARM leader|voter NODES [FLAGS OF dev load]
# HARM is none, a fault of 'dev fault', stutter-N (the node runs N% of each 200 ms), third (it is cut off with a third of the nodes),
# or flood (some seconds later, one more device offers 9,000 saves a second).
# SCALES lists the multiple of the peak for each second. CORES, as for taskset, confines all the nodes.
set -u
fg=$(realpath "$1") harm=$2 role=$3 nodes=$4
shift 4
T=$(mktemp -d) C=$T/c
trap '"$fg" dev down $C >/dev/null 2>&1; rm -rf $T' EXIT
${CORES:+taskset -c $CORES} "$fg" dev up $C --nodes $nodes >/dev/null 2>&1 || exit 2
victim=$("$fg" --home $C/users/alice cluster status --json | jq "[.[] | select(.role == \"$role\").id][0]")
pid=$(cat $C/nodes/$victim/pid)
"$fg" dev load --cluster $C --generate even --no-leases --split-cores=false --duration 1s --scale "${SCALES:-$(yes 0.02 | head -12 | paste -sd,)}" \
  --users 60 --files 2000 --max-gb 0.02 --quick-check --json "$@" >$T/out 2>$T/err &
load=$!
reads() { curl -s $(sed 's|.*|http://&/metrics |' $C/nodes/*/pprof) | awk '$1 == "forkguard_node_reads_total" { n += $2 } END { printf "%.0f", n }'; }
while [ "$(reads)" -lt 400 ] && kill -0 $load 2>/dev/null; do sleep 0.1; done # until the replay has just begun
sleep 2.6
case $harm in
  none) ;;
  stutter-*)
    on=$((${harm#*-} * 2)) end=$((SECONDS + 10))
    while [ $SECONDS -lt $end ]; do
      kill -STOP $pid; sleep $((200 - on))e-3
      kill -CONT $pid; sleep ${on}e-3
    done ;;
  flood) "$fg" dev load --cluster $C --generate writes --users 1 --files 200 --scale 3 --duration 6s --no-leases --split-cores=false --quick-check --json |
    jq -c '{flooder_saves: .ops, seconds, failed, wrong, lost}' ;;
  third) for i in $(seq $((nodes / 3))); do "$fg" dev fault $C cut $(((victim + 3 * (i - 1)) % nodes)) >/dev/null 2>&1; done ;;
  *) "$fg" dev fault $C $harm $victim >/dev/null 2>&1 ;;
esac
wait $load
[ -s $T/out ] || { cat $T/err; exit 2; }
echo "$harm $role of $nodes, load $(cut -d' ' -f1 /proc/loadavg), $(cat $C/nodes/*/log | grep -c 'faster node') hand-overs, $(cat $C/nodes/*/log | grep -c 'much slower') times slow"
jq -c '{reads: [.steps[].read.count], read_p50: [.steps[].read.p50_ms | round], read_p99: [.steps[].read.p99_ms | round], save_p99: [.steps[].save.p99_ms | round], max: ([.read.max_ms, .save.max_ms] | max | round), ops, seconds, max_node_rss_mb, failed, wrong, lost}' $T/out
