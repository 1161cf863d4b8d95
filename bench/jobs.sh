#!/usr/bin/env bash
# Runs rounds of build jobs against three nodes on this machine, and says after each what has grown.
#
#   bench/jobs.sh [FLAGS OF internal/lab/jobs]
#
# PEOPLE    who is connected: two named "listeners" (the default), two "idle" devices, or "nobody"
# ROUNDS    default 1
# PROCESSES how many run jobs at once, each with those flags (default 1); one has descriptors for about 2,500
# USERS     how many are enrolled (default 4)
# HOMES     where the jobs' homes go; thousands that sync to one disk measure that disk, so give /dev/shm for them
set -euo pipefail
work=$(mktemp -d) people=()
finish() {
  [ ${#people[@]} = 0 ] || kill "${people[@]}"
  wait
  "$work/forkguard" dev down "$work/c"
  rm -rf "$work"
}
trap finish EXIT
go build -C "$(dirname "$0")/.." -o "$work" ./cmd/forkguard ./internal/lab/jobs
cd "$work"
as() { ./forkguard --home "c/users/$1" "${@:2}"; }

./forkguard dev up c --users "$(seq -s, -f u%.0f "${USERS:-4}")" 2>/dev/null
echo -n source | as u2 put - /out/input
for user in u3 u4; do
  [ "${PEOPLE:=listeners}" != nobody ] || break
  ./forkguard --home c/users/$user listen 127.0.0.1:0 &>$user.log &
  people+=($!)
  until address=$(grep -som1 '127.0.0.1:[0-9]*' $user.log); do sleep .1; done
  [ "$PEOPLE" = idle ] || as u1 listener add $user "$address"
  as $user ls / >/dev/null
done
token=$(as u2 token create --shared-keys --ttl 1d /out)

# cpu PID... prints the seconds that the processes have used.
cpu() { for pid; do cat "/proc/$pid/stat"; done | awk -v hz="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { printf "%.0f", ticks / hz }'; }

# A note holds the vector, the seen sizes and the pins.
report() {
  local node heaps=()
  for node in c/nodes/*; do
    heaps+=("$(curl -s --noproxy '*' "http://$(<"$node/pprof")/debug/pprof/heap?gc=1&debug=1" | awk '$2 == "HeapAlloc" { printf "%.0f", $4 / 1e6 }')")
  done
  rm -rf probe
  FORKGUARD_TOKEN=$token ./forkguard --home probe cat /out/input >/dev/null
  echo "nodes' live heaps ${heaps[*]} MB; a new job's policy $(cat probe/jobs/*/*/policy-* | wc -c) and note" \
    "$(FORKGUARD_TOKEN=$token ./forkguard --home probe note | wc -c) bytes;" \
    "CPU so far: nodes $(cpu $(awk 1 c/nodes/*/pid)) s, people $(cpu "${people[@]}") s; load $(cut -d' ' -f1 /proc/loadavg)"
}

report
for _ in $(seq "${ROUNDS:-1}"); do
  seq "${PROCESSES:-1}" | TMPDIR=${HOMES:-$work} FORKGUARD_TOKEN=$token xargs -P 0 -I{} ./jobs "$@"
  report
done
