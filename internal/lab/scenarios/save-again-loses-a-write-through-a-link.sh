#!/bin/bash
# /keep and /draft are one file. Bob's cut-off work writes /draft and removes that name, which leaves his text in /keep. Carol has since
# saved the file too. Exit 0 if Bob's text is somewhere in the tree after --save-again, or that fails. It needs FUSE, to make the link.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@" # or another script's namespace could keep the mount alive after umount
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
echo original | as alice put - /keep; mount_as alice; ln $T/alice/keep $T/alice/draft || exit 2; umount $T/alice
"$FG" node backup $C/nodes/0 $T/backup --genesis $C/genesis >/dev/null || exit 2
echo bob | as bob put - /draft; as bob rm /draft; [ "$(as bob cat /keep)" = bob ] || exit 2
"$FG" dev down $C; rm -r $C/nodes/0/data; "$FG" node restore $C/nodes/0 $T/backup --genesis $C/genesis >/dev/null || exit 2
"$FG" dev up $C 2>/dev/null; as alice resume $(as alice resume 2>/dev/null) 2>/dev/null || exit 2
echo carol | as carol put - /keep || exit 2
as bob recover --save-again 2>&1 | tail -3; rc=${PIPESTATUS[0]}; as bob get -r / $T/tree
echo "recover exited $rc, and the tree holds: $(cd $T/tree; echo $(grep -r . .))"; [ $rc != 0 ] || grep -rq bob $T/tree || exit 1
