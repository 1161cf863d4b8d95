#!/usr/bin/env bash
# Bob's folder is lost, and his sync --watch waits for it. He restores it from a backup, which brings the record before the files.
# Nothing may be deleted for the others meanwhile, and the backup's version may not replace Alice's later edit.
# CONTROL=1: the folder gets its name once it is whole.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/folder/src && echo old >$T/folder/src/plan && echo kept >$T/folder/src/other || exit 2
as bob sync $T/folder /team && mv $T/folder $T/backup && echo hers | as alice put - /team/src/plan || exit 2
"$FG" --home $C/users/bob sync --watch -v $T/folder /team & PIDS="$PIDS $!"; disown
into=$T/folder${CONTROL:+.new}
mkdir $into && cp -a $T/backup/.forkguard-sync $into || exit 2
sleep 4 # A large restore takes longer.
meanwhile=$(as alice cat /team/src/other)
cp -a $T/backup/src $into && { [ -z "${CONTROL:-}" ] || mv $into $T/folder; } || exit 2
sleep 4
got="$meanwhile $(as alice cat /team/src/plan)"; echo "Alice reads: $got"
[ "$got" = "kept hers" ]
