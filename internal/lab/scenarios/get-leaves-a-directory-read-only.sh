#!/usr/bin/env bash
# A110, A111. A directory that "get -r" fetched as 555 has become 755. The next get must let its owner write. CONTROL=1 leaves out the first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --users admin,dev >/dev/null 2>&1 || exit 2
mkdir -p $T/src/vendor; echo a >$T/src/vendor/a; chmod 555 $T/src/vendor
as admin put -r $T/src /p >/dev/null || exit 2
[ -n "$CONTROL" ] || as dev get -r /p $T/out || exit 2
chmod 755 $T/src/vendor; as admin put -r $T/src /p >/dev/null && as dev get -r /p $T/out || exit 2
mode=$(stat -c %a $T/out/vendor); chmod 755 $T/out/vendor; [ $mode = 755 ] && exit 0
echo "get -r exited with 0, but the directory is $mode where the source is 755"; exit 1
