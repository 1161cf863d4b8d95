#!/usr/bin/env bash
# A directory is moved out of what then becomes scratch, and a scratch file takes its name. "restore" cannot bring it back
# there, and so must not remove it from where it is now. CONTROL=1: no file takes the name.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir -p /p/tmp/out && echo precious | as alice put - /p/tmp/out/f && as alice snapshot add good >/dev/null || exit 2
as alice mv /p/tmp/out /p/kept && as alice rule set /p/tmp --scratch --writers everyone || exit 2
[ -n "$CONTROL" ] || echo junk | as alice put - /p/tmp/out || exit 2
as alice restore --at good /p
as alice get -r /p $T/got || exit 2
grep -rqx precious $T/got && { echo "the file is there"; exit 0; }
echo "the snapshot and the present both had the file, and now it is in neither place"; exit 1
