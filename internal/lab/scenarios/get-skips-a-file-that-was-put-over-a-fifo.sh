#!/usr/bin/env bash
# "put" saves a file at a name where a mount once made a FIFO or a socket. It is then an ordinary file to cat, stat and mounts.
# But "get" refuses it, and "get -r" leaves it out and exits with 0. Breaks A110 and A115. Cause: saveContent
# (internal/cli/copy.go) keeps the special attribute, since only an empty file can be a FIFO, while IsSpecial
# (internal/access/transfer/upload.go) does not look at the size.
# CONTROL=1 has an empty file there first.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && mount_as carol && mkdir $T/carol/run || exit 2
if [ -n "${CONTROL:-}" ]; then touch $T/carol/run/out; else mkfifo $T/carol/run/out; fi || exit 2
echo results > $T/out && as alice put $T/out /run/out || exit 0 # a refusal would do
[ "$(as bob cat /run/out)" = results ] && [ -f $T/carol/run/out ] || exit 2
as bob get -r /run $T/copy; status=$?
cmp -s $T/out $T/copy/out && exit 0
echo "get -r left out an ordinary file, and exited with $status"; exit 1
