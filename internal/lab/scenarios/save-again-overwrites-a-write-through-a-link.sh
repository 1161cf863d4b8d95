#!/bin/bash
# /keep and /draft are one file. Bob's cut-off work writes /draft and removes that name, which leaves his text in /keep. He then saves a new
# /draft. Carol has since saved /keep. Exit 0 if both of Bob's texts are somewhere in the tree after --save-again. It needs FUSE, to make the link.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@" # or another script's namespace could keep the mount alive after umount
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
echo original | as alice put - /keep; mount_as alice; ln $T/alice/keep $T/alice/draft || exit 2; umount $T/alice
"$FG" node backup $C/nodes/0 $T/backup --genesis $C/genesis >/dev/null || exit 2
echo first | as bob put - /draft && as bob rm /draft && echo second | as bob put - /draft || exit 2
[ "$(as bob cat /keep)" = first ] || exit 2
"$FG" dev down $C; rm -r $C/nodes/0/data; "$FG" node restore $C/nodes/0 $T/backup --genesis $C/genesis >/dev/null || exit 2
"$FG" dev up $C 2>/dev/null; as alice resume $(as alice resume 2>/dev/null) 2>/dev/null || exit 2
echo carol | as carol put - /keep || exit 2
as bob recover --save-again; as bob get -r / $T/tree || exit 2
echo "the tree holds: $(cd $T/tree; echo $(grep -r . .))"
grep -rq first $T/tree && grep -rq second $T/tree || exit 1
