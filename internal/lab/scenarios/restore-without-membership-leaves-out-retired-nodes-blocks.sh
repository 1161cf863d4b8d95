#!/usr/bin/env bash
# Eight nodes are backed up, and three are then retired and discarded. The other five lose all but their keys,
# and are restored from that backup. They must also take the blocks whose three owners were the retired nodes.
. "$(dirname "$0")/runbook.bash"
staying="0 1 2 3 4"; retired="5 6 7"
found $staying $retired; start $staying $retired; ready $staying $retired
mkdir $T/files; for i in $(seq 500); do head -c 70K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files && "$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
for n in $retired; do ada node remove $n || exit 2; stop $n; rm -rf $T/n$n; done
crash $staying
for n in $staying; do empty $n; rm $T/n$n/membership; done
# Node 0 has room for its share, but not for all. A refusal must not make it forget that it knows nothing.
mount -t tmpfs -o size=32m tmpfs $T/n0/data || exit 2; MOUNTS="$MOUNTS $T/n0/data"
for _ in 1 2; do "$FG" node restore $T/n0 $T/backup 2>&1 | grep -q -e --own-share || bug "a node without room does not refuse"; done
"$FG" node restore --own-share $T/n0 $T/backup >/dev/null || bug "a node cannot take just its share"
umount $T/n0/data || exit 2
for n in $staying; do "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2; done
start $staying
ada resume $(ada resume) || exit 2
for n in $retired; do ada node remove --force $n || exit 2; done
rm -rf $C/users/ada/cache
ada check || bug "files of a good backup were not restored"
