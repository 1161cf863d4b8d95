#!/usr/bin/env bash
# One node's ledger under mixed, uneven updates from 25,000 devices, and one voucher that replays them.
# Needs Linux, and 1.1 GB of $TMPDIR for each million files.
#
#   bench/ledger.sh MILLIONS
#
# CORES are those that it may use (0-7), and DURATION is the length of a run in seconds (60). The tree gets
# what 32 GiB leave it with 100 million files, in proportion, or MEMORY bytes.
set -euo pipefail
cd "$(dirname "$0")/.."
millions=$1
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
go test -c -o "$dir/bench" ./internal/server/ledger

bench() { # on a folder, by name, with more flags
  taskset -c "${CORES:-0-7}" "$dir/bench" -test.run - -test.bench "$2" -test.benchtime 1x -test.timeout 0 -keep "$dir/$1" \
    -devices 25000 -files "$millions"000000 -tree-memory "${MEMORY:-$((millions * 258000000))}" -seconds "${DURATION:-60}" "${@:3}"
}

run() { # with a title, on a copy of the filled ledger
  echo "== $1"
  cp -r "$dir/filled" "$dir/copy"
  bench copy "${@:2}" | grep 'updates/s'
  rm -rf "$dir/copy"
}

bench filled Sustained -seconds 0 >/dev/null
run "as many as it takes" Sustained
run "30,000 a second" Sustained -rate 30000
run "in one directory" Sustained -hot
run "the ordinary peak" Sustained -rate 3000 -entry 6 -tickets 100
run "a voucher" Voucher -test.benchtime 5x
