#!/bin/bash
# `restore` "parts each name that it restores from any other hard links that the file has now, so nothing outside its path changes."
# Exit 0 if that holds for --version as it does for --at. It needs FUSE, to make the links.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@" # or another script's namespace could keep the mount alive after umount
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
for f in a b; do echo old | as alice put - /$f; echo new | as alice put - /$f; done
mount_as bob; mkdir $T/bob/release; ln $T/bob/a $T/bob/release/a && ln $T/bob/b $T/bob/release/b || exit 2; umount $T/bob
as alice restore --at $(as alice log /a | tail -1 | cut -d' ' -f1) /a
[ "$(as alice cat /a /release/a)" = $'old\nnew' ] || exit 2   # control
as alice restore --version $(as alice log /b | tail -1 | sed 's/.*version //') /b || exit 2
got=$(as alice cat /release/b); echo "after restoring /b, /release/b holds '$got' (want 'new')"
[ $got = new ] || exit 1
