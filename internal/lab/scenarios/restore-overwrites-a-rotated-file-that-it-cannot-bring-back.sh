#!/usr/bin/env bash
# A log is rotated over its predecessor, and its name gets a scratch file. "restore" cannot bring it back there, and so must not
# replace it where it is now, least of all with exit code 0. CONTROL=1: no file takes the name.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /p && echo precious | as alice put - /p/log && echo older | as alice put - /p/log.1 || exit 2
as alice snapshot add good >/dev/null && as alice rule set /p --scratch --writers everyone && as alice mv /p/log /p/log.1 || exit 2
[ -n "$CONTROL" ] || echo junk | as alice put - /p/log || exit 2
as alice restore --at good /p; code=$?
as alice get -r /p $T/got || exit 2
grep -rqx precious $T/got && { echo "the file is there"; exit 0; }
echo "the snapshot and the present both had the file; restore exited with $code, and it is in neither place"; exit 1
