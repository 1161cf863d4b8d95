#!/usr/bin/env bash
# A file is renamed, and a directory with a rule takes its name. "restore" cannot bring it back there, and so must not remove it
# from where it is now. CONTROL=1: the directory has no rule.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /p && echo precious | as alice put - /p/config && as alice snapshot add good >/dev/null || exit 2
as alice mv /p/config /p/config.old && as alice mkdir /p/config || exit 2
[ -n "$CONTROL" ] || as alice rule set /p/config --writers alice || exit 2
as alice restore --at good /p
as alice get -r /p $T/got || exit 2
grep -rqx precious $T/got && { echo "the file is there"; exit 0; }
echo "the snapshot and the present both had the file, and now it is in neither place"; exit 1
