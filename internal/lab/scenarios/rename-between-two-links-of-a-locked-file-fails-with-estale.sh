#!/bin/bash
# A file has two names, and programs here opened it before and after another machine's edit. One has locked it since.
# Renaming one name onto the other must succeed and do nothing. CONTROL=1 leaves the edit out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo one | as alice put - /d/f || exit 2
mount_as alice; mount_as bob; A=$T/alice/d
exec 7<$A/f
[ -n "${CONTROL:-}" ] || echo two >$T/bob/d/f
ln $T/bob/d/f $T/bob/d/g || exit 2
exec 8<$A/f
flock 7 && flock -u 7 || exit 2
python3 -c 'import os, sys; os.rename(*sys.argv[1:])' $A/g $A/f
