#!/usr/bin/env bash
# Two files are to take the places of directories, and a quota refuses one. "put -r --delete" must delete neither directory.
# CONTROL=1 leaves the trigger out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/q/a $T/q/b; head -c 800K /dev/urandom >$T/q/a/data; echo x >$T/q/b/x
as alice put -r $T/q /q && as alice quota set --bytes 1MB /q || exit 2
rm -r $T/q/b; mv $T/q/a/data $T/q/b; rmdir $T/q/a; [ -n "$CONTROL" ] || head -c 400K /dev/urandom >$T/q/a
[ -z "$CONTROL" ] || head -c 400K /dev/urandom >$T/q/c
as alice put -r --delete $T/q /q && exit 2
as bob cat /q/b | cmp -s - $T/q/b || as bob cat /q/a/data | cmp -s - $T/q/b || { echo "the moved file is in neither place"; exit 1; }
