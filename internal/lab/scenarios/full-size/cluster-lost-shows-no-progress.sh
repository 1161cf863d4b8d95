#!/usr/bin/env bash
# docs/storage.md: `cluster lost` counts anew. Nothing promises progress, but a count of 12 million files takes many minutes, and looks like a hang.
# The node reports how far it is every second (internal/server/census/census.go:212), and internal/device/inquiry/count.go:33 shows nobody.
# A count asks about at most 65,000 blocks a second, so this one lasts for over 10 s on any machine. CONTROL=1 has a hundredth of the files.
# Runs only by name: it loads several cores for minutes, and sets up its case by their speed.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
command -v script >/dev/null || broken "script is missing"
up --nodes 1
files=900000; [ -z "$CONTROL" ] || files=9000
fill $files 20 500
began=$SECONDS
timeout 150 script -fqec "'$FG' --home '$C/users/alice' cluster lost" /dev/null </dev/null >$T/out & counting=$!; PIDS="$PIDS $!"
within 150 test -s $T/out; silent=$((SECONDS - began))
wait $counting || broken "no count: $(tail -1 $T/out)"
[ $silent -ge 10 ] || fine "it printed something within $((silent + 1)) s"
shows "on a terminal, cluster lost printed nothing for $silent s"
