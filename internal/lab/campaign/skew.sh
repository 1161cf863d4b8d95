#!/usr/bin/env bash
# Builds a forkguard whose every process has a wrong time of day: off by a random
# amount of up to SECONDS either way, drawn anew at each start. Go reads the clock
# without libc, so this changes package time, for this build alone.
#
#   internal/lab/campaign/skew.sh SECONDS OUTPUT
set -euo pipefail
limit=$(awk "BEGIN { printf \"%.0f\", $1 * 1e9 }") time=$(go env GOROOT)/src/time/time.go dir=$(mktemp -d)
trap 'rm -r "$dir"' EXIT

sed '/^func Now() Time {$/ { n; a sec, nsec = skewed(sec, nsec)
}' "$time" >"$dir/time.go"
grep -q skewed "$dir/time.go"
cat >>"$dir/time.go" <<GO
var skew = int64(uint64(runtimeNano())*0x9e3779b97f4a7c15>>1)%(2*$limit) - $limit

func skewed(sec int64, nsec int32) (int64, int32) {
	t := sec*1e9 + int64(nsec) + skew
	return t / 1e9, int32(t % 1e9)
}
GO
echo "{\"Replace\": {\"$time\": \"$dir/time.go\"}}" >"$dir/overlay.json"
go build -overlay "$dir/overlay.json" -o "$2" ./cmd/forkguard
