#!/usr/bin/env bash
# Replays the peak on five nodes while one fault strikes and is healed, and prints how long operations waited.
#
#   bench/faults.sh ./forkguard 'pause:leader kill:leader cut:any'
#
# Each fault is OP:WHO, as in a trace, and gets a run of its own. It strikes after 4 s, is healed 3 s later, and the run
# lasts DURATION seconds (10). The trace is kept in TRACES, if that names a folder. SEED is 9701. It needs jq, and 32 idle cores.
# TIMELINE=1 adds the worse p99 of each quarter of a second.
# The columns are: failed/wrong/lost/alarms; the longest time in which nothing ended; p99 and longest of reads, then of saves, in ms.
set -euo pipefail
(($# == 2)) || { sed -n '2,9s/^# \?//p' "$0" >&2; exit 2; }
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
seed=${SEED:-9701} status=0
trace=${TRACES:-$scratch}/faults:$seed
mkdir -p "$(dirname "$trace")" "$scratch/struck"
[[ -d $trace ]] || "$1" dev trace "$trace" --generate peak --files 30000 --duration "${DURATION:-10}s" --max-gb 0.5 --seed "$seed" >/dev/null
cp "$trace/tree.tsv" "$scratch/struck"

for fault in $2; do
  awk -F '\t' -v OFS='\t' -v op="${fault%:*}" -v who="${fault#*:}" '
    $1 ~ /^[0-9]/ && $1 >= 4e6 && !struck { struck = 1; print $1, "-", op, who }
    $1 ~ /^[0-9]/ && $1 >= 7e6 && !healed { healed = 1; print $1, "-", "heal", "-" }
    1' "$trace/ops.tsv" >"$scratch/struck/ops.tsv"
  "$1" dev load "$scratch/struck" --quick-check --json >"$scratch/report" 2>"$scratch/log" || status=1
  jq -rs --arg error "$(tail -n 1 "$scratch/log")" '
    def ms: if . >= 3600000 then "failed" else round end;
    .[0] | if . == null then [$error] else
    [.faults[0].what, "\(.failed)/\(.wrong)/\(.lost)/\(.alarms)", (.longest_stall_ms, .read.p99_ms, .read.max_ms, .save.p99_ms, .save.max_ms | ms)] end
    | "| " + (map(tostring) | join(" | ")) + " |"' "$scratch/report"
  [[ -z ${TIMELINE:-} ]] || jq -r '.timeline | [.read_p99_ms, .save_p99_ms] | transpose | map(max | round) | join(" ")' "$scratch/report"
done
exit $status
