#!/usr/bin/env bash
# A directory is over its quota, and 300 files are renamed. A restore undoes that, since it adds no byte. CONTROL=1: 100 files, which fit in one update.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
names=$(seq 100 $((CONTROL ? 199 : 399))); mkdir $T/q; for i in $names; do echo >$T/q/$i; done
as alice put -r $T/q /q && as alice snapshot add old >/dev/null && as alice quota set /q --bytes 50 2>/dev/null && mount_as alice || exit 2
for i in $names; do mv $T/alice/q/$i{,.bak} || exit 2; done
as alice restore --at old /q || exit 1
