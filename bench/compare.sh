#!/usr/bin/env bash
# Replays the same saved traces on several programs in turn, and prints a row of a Markdown table for each run.
#
#   bench/compare.sh 'peak:1000 peak:4000 steady:1000' ./forkguard /tmp/before/forkguard
#
# Each case is KIND:USERS, and the first program generates its trace. RUNS is 3 unless set, and SEED 9601.
# TRACES names a folder that keeps the traces. It needs jq, and 32 cores that run nothing else. The columns are:
# failed/wrong/lost/alarms; median and p99 of reads, then of saves, in ms; CPU of clients and of nodes, in µs an operation.
# It exits with 1 if anything failed, was wrong or lost, or raised an alarm.
set -euo pipefail
(($# >= 2)) || { sed -n '2,9s/^# \?//p' "$0" >&2; exit 2; }
read -ra cases <<<"$1"
shift
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
traces=${TRACES:-$scratch} seed=${SEED:-9601} status=0
mkdir -p "$traces"

for case in "${cases[@]}"; do
  trace=$traces/$case:$seed
  [[ -d $trace ]] || "$1" dev trace "$trace" --generate "${case%:*}" --users "${case#*:}" --duration 10s --max-gb 0.5 --seed "$seed" >/dev/null
  for ((run = 0; run < ${RUNS:-3}; run++)); do
    for program; do
      "$program" dev load "$trace" --quick-check --json >"$scratch/report" 2>"$scratch/log" || status=1
      jq -rs --arg case "$case" --arg program "$program" --arg error "$(tail -n 1 "$scratch/log")" '
        def ms: if . >= 3600000 then "failed" else . * 10 | round / 10 end;
        .[0] | [$case, $program] + if . == null then [$error] else
        ["\(.failed)/\(.wrong)/\(.lost)/\(.alarms)", (.read.p50_ms, .read.p99_ms, .save.p50_ms, .save.p99_ms | ms),
         (.client_cpu_us_per_op, .server_cpu_us_per_op | round)] end
        | "| " + (map(tostring) | join(" | ")) + " |"' "$scratch/report"
    done
  done
done
exit $status
