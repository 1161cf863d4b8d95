#!/usr/bin/env bash
# history.md: "restore" removes first only if a quota needs the room and the result fits, and goes on past what it cannot restore.
# Bob undoes a move of 300 files under a quota. One other file, which he may not write, has changed too. No file that both the
# snapshot and the present had may end up in neither place. CONTROL=1: he may write that file.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/p/{docs,attic,release}; echo 1 >$T/p/release/version
for i in $(seq 300); do printf '%0100d' $i >$T/p/docs/$i; done
as alice put -r $T/p /p && as alice snapshot add good >/dev/null || exit 2
mv $T/p/docs/* $T/p/attic; echo 2 >$T/p/release/version
as alice put -r --delete $T/p /p && as alice quota set --bytes 40000 /p || exit 2
[ -n "$CONTROL" ] || as alice rule set /p/release --writers alice || exit 2
as bob restore --at good /p
left=$({ as bob ls /p/docs; as bob ls /p/attic; } | sort -u | wc -l)
[ $left = 300 ] && { echo "every file is there"; exit 0; }
echo "the snapshot and the present both had 300 files, and after the restore $left are left"; exit 1
