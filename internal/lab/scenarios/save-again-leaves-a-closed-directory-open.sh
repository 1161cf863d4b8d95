#!/usr/bin/env bash
# B64. A directory of mode 700 is cut off, with a colleague's file in it. It must get its mode back, though she recovers first.
# CONTROL=1: its maker does.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
node backup
mkdir -m 700 $T/closed; as bob put -r $T/closed /closed && echo x | as carol put - /closed/f || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data
node restore
"$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
users="carol bob"
[ -z "$CONTROL" ] || users="bob carol"
for user in $users; do as $user recover --save-again || exit 2; done
(umask 0; as alice get -r /closed $T/got) || exit 2
mode=$(stat -c %a $T/got)
[ $mode = 700 ] || { echo "all was saved again, but the directory's mode is $mode"; exit 1; }
