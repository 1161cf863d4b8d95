#!/bin/bash
# Times 60 users while other users flood three nodes with saves for 4 s in every 8, and prints
# the medians of their seconds' waits without the flood and with it.
#   [FLOODERS=1] [FILES=1] flood.sh PROGRAM [FLAGS OF dev load]
# FILES is the number in each of their updates.
set -u
fg=$(realpath "$1")
shift
T=$(mktemp -d) C=$T/c
trap '"$fg" dev down $C >/dev/null 2>&1; rm -rf $T' EXIT
go build -C "$(dirname "$0")/../../../bench/flood" -o $T/flood || exit 2
"$fg" dev up $C --nodes 3 --users "alice,$(seq -s, -f f%g "${FLOODERS:-1}")" >/dev/null 2>&1 || exit 2
"$fg" dev load --cluster $C --generate open --no-leases --split-cores=false --duration 1s --scale "$(yes 0.03 | head -32 | paste -sd,)" \
  --users 60 --files 2000 --max-gb 0.02 --quick-check --json "$@" >$T/out 2>$T/err &
load=$!
reads() { curl -s $(sed 's|.*|http://&/metrics |' $C/nodes/*/pprof) | awk '$1 == "forkguard_node_reads_total" { n += $2 } END { printf "%.0f", n }'; }
while [ "$(reads)" -lt 500 ] && kill -0 $load 2>/dev/null; do sleep 0.1; done # until the replay has just begun
echo "the flooders: $($T/flood -files "${FILES:-1}" $C/users/f*), load $(cut -d' ' -f1 /proc/loadavg)"
wait $load
[ -s $T/out ] || { cat $T/err; exit 2; }
jq -c 'def median(f): map(f) | sort | .[length / 2 | floor];
  def waits($from): [.steps | to_entries[] | select(.key % 8 == ($from, $from + 1)).value] |
    {read_p50: median(.read.p50_ms), read_p99: median(.read.p99_ms), save_p50: median(.save.p50_ms), save_p99: median(.save.p99_ms)};
  {without: waits(1), with: waits(5), failed, wrong, lost}' $T/out
