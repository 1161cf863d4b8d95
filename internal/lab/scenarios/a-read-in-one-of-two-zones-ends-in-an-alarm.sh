#!/bin/bash
# Open bug: expected to fail.
# Three nodes in two zones. Bob reads while the smaller zone is down, and the larger is then lost. No server has lied, and no confirmed
# save is missing, yet he has an alarm on the rebuilt cluster. A read that is refused passes too. With CONTROL=1 he does not read.
. "$(dirname "$0")/zones.bash"
two_zones a a b; enrol bob
as bob --timeout 120s mkdir /first || exit 2
catch_up 2 0 1; ada mkdir /second || exit 2
crash 2
[ -n "$CONTROL" ] || for _ in $(seq 20); do as bob --timeout 3s ls / >/dev/null; done
crash_together 0 1
start_and_listen 2; must_rebuild 2 2
as bob ls / >$T/listed 2>$T/said && grep -q first $T/listed && exit 0
cat $T/said; grep -qi 'alarm\|tampering' $T/said || exit 2
shows "a device that only read has an alarm, though no server lied"
