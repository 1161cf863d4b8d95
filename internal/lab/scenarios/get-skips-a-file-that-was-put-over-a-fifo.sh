#!/usr/bin/env bash
# A110, A115. "put" saves a file where a mount had made a FIFO. "get -r" must fetch it. CONTROL=1 has an empty file there first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && mount_as carol && mkdir $T/carol/run || exit 2
if [ -n "${CONTROL:-}" ]; then touch $T/carol/run/out; else mkfifo $T/carol/run/out; fi || exit 2
echo results > $T/out && as alice put $T/out /run/out || exit 0 # a refusal would do
[ "$(as bob cat /run/out)" = results ] && [ -f $T/carol/run/out ] || exit 2
as bob get -r /run $T/copy; status=$?
cmp -s $T/out $T/copy/out && exit 0
echo "get -r left out an ordinary file, and exited with $status"; exit 1
