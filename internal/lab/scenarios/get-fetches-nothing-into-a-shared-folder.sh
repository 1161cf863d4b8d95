#!/usr/bin/env bash
# A user who is not root fetches a tree into a folder that he may write to, but does not own.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo hi | as alice put - /docs/f || exit 2
chmod 755 $T; cp "$FG" $T/forkguard; mv $C/users/bob $T/home; chown -R 1234:1234 $T/home
mkdir -m 2775 $T/team; chgrp 1234 $T/team
get() { setpriv --reuid 1234 --regid 1234 --clear-groups $T/forkguard --home $T/home get -r "$@"; }
get /docs $T/team && [ -s $T/team/f ] || exit 1
# A directory that is not for everybody must not be shown to that folder's owner.
mkdir -m 750 $T/closed; echo secret >$T/closed/g; as alice put -r $T/closed /closed || exit 2
chmod 770 $T/team
! get /closed $T/team && [ ! -e $T/team/g ]
