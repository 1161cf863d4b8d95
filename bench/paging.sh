#!/usr/bin/env bash
# One node's ledger with a tree that is larger than its memory. Needs Linux, and 550 bytes of $TMPDIR for each file.
#
#   bench/paging.sh MILLIONS...
#
# For each size it fills a ledger, and then twice starts it cold, plays the peak, and kills it. The tree gets
# what 8 GiB leave it with 100 million files, in proportion, or MEMORY bytes. DURATION is the length of
# a run in seconds (45), and SCALE the multiple of the peak's updates (1).
set -euo pipefail
cd "$(dirname "$0")/.."
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
go test -c -o "$dir/bench" ./internal/server/ledger

play() { # so many millions of files, for so many seconds
  "$dir/bench" -test.run - -test.bench Paging -test.benchtime 1x -test.timeout 0 -keep "$dir/ledger" -files "$1"000000 \
    -seconds "$2" -scale "${SCALE:-1}" -tree-memory "${MEMORY:-$(($1 * 46000000))}" || (($? == 137))
}

for millions in "$@"; do
  for seconds in 0 "${DURATION:-45}" "${DURATION:-45}"; do
    echo "== $millions million files, $seconds s; load $(cut -d' ' -f1 /proc/loadavg)"
    play "$millions" "$seconds" 2>&1 | grep -v Killed
  done
  echo "on disk: $(du -sm "$dir/ledger" | cut -f1) MB"
  rm -rf "$dir/ledger"
done
