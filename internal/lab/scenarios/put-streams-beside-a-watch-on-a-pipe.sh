#!/usr/bin/env bash
# While a watch whose output is a pipe holds the home, put - no longer streams. It copies all its input to the home's disk
# first, and fails if that is too small. CONTROL=1: the watch writes to a file.
. "$(dirname "$0")/lib.bash"
"$FG" dev up --nodes 1 $C >/dev/null 2>&1 && echo hello | as alice put - /f >/dev/null || exit 2
BOB=("$FG" --home $C/users/bob)
mkdir $T/small; mount -t tmpfs -o size=40m none $T/small || exit 2; MOUNTS=$T/small
cp -a $C/users/bob $T/small/home; BOB=("$FG" --home $T/small/home)
mkfifo $T/pager; exec 7<>$T/pager # a pager that nobody scrolls
OUT=$T/pager; [ "${CONTROL:-}" != 1 ] || OUT=$T/events
"${BOB[@]}" watch / >$OUT 2>/dev/null & PIDS="$PIDS $!"; disown
sleep 1
head -c 100M /dev/zero | timeout 60 "${BOB[@]}" put - /dump 2>$T/put.log || shows "$(tail -n 1 $T/put.log)"
exit 0
