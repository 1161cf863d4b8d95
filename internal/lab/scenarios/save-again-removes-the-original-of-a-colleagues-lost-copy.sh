#!/usr/bin/env bash
# B64. After the backup, one user copies a large file, and another removes the original. After a restore the copy cannot be made
# again, so "recover --save-again" must not repeat the removal. CONTROL=1: one user does both.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup >/dev/null || exit 2; }
head -c 3M /dev/urandom >$T/image; as alice put $T/image /builds/image && as bob ls / && as carol ls / || exit 2
node backup
remover=carol
[ -z "$CONTROL" ] || remover=bob
as bob get /builds/image $T/copy && as bob put $T/copy /archive/image && as carol stat /archive/image >/dev/null && as $remover rm /builds/image || exit 2
"$FG" dev down $C >/dev/null 2>&1; rm -r $C/nodes/0/data
node restore
"$FG" dev up $C >/dev/null 2>&1 && as alice resume $(as alice resume 2>/dev/null) >/dev/null 2>&1 || exit 2
as bob recover --save-again; as carol recover --save-again
as alice get -r / $T/all || exit 2
for file in $(find $T/all -type f); do cmp -s $file $T/image && exit 0; done
echo "neither the original nor the copy is left"; exit 1
