#!/usr/bin/env bash
# A folder that fills over half of a quota is renamed. "restore" undoes that, since its result fits. A173 and B45.
# CONTROL=1 renames the folder to a name that sorts first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mkdir -p $T/proj/app; for f in $(seq 600); do printf '%01000d' $f > $T/proj/app/f$f; done
as bob put -r $T/proj /proj && as alice quota set --bytes 1MB /proj >/dev/null 2>&1 && as alice snapshot add good >/dev/null 2>&1 || exit 2
as bob mv /proj/app /proj/$([ -n "${CONTROL:-}" ] && echo aaa || echo old) || exit 2
for try in 1 2 3; do as bob restore --at good /proj && break; done
as carol get -r /proj $T/out || exit 2
diff -r $T/proj $T/out >/dev/null && exit 0
as carol du /proj
echo "three runs of restore failed on a quota of 1 MB, though the tree had 600 KB before and would have 600 KB after"; exit 1
