#!/usr/bin/env bash
# and says "complete". Its owner cannot write there. A110 and A111 (modes; like rsync -rlpt); docs/files.md lists no such
# difference. Cause: makeDir in internal/access/transfer/get.go takes the narrowest of both modes, the owner's bits too.
# CONTROL=1 leaves out the first get.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users admin,dev >/dev/null 2>&1 || exit 2
mkdir -p $T/src/vendor; echo a >$T/src/vendor/a; chmod 555 $T/src/vendor
as admin put -r $T/src /p >/dev/null || exit 2
[ -n "$CONTROL" ] || as dev get -r /p $T/out || exit 2
chmod 755 $T/src/vendor; as admin put -r $T/src /p >/dev/null && as dev get -r /p $T/out || exit 2
mode=$(stat -c %a $T/out/vendor); chmod 755 $T/out/vendor; [ $mode = 755 ] && exit 0
echo "get -r exited with 0, but the directory is $mode where the source is 755"; exit 1
