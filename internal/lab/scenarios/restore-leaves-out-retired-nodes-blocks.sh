#!/usr/bin/env bash
# Eight nodes are backed up, and three are then retired and discarded. The other five are restored from that
# backup. They must also take the blocks whose three owners were the retired nodes.
. "$(dirname "$0")/runbook.bash"
staying="0 1 2 3 4"; retired="5 6 7"
found $staying $retired; start $staying $retired; ready $staying $retired
mkdir $T/files; for i in $(seq 500); do head -c 70K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files && "$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
for n in $retired; do ada node remove $n || exit 2; stop $n; rm -rf $T/n$n; done
ada check || exit 2
crash $staying
for n in $staying; do empty $n; "$FG" node restore --own-share $T/n$n $T/backup >/dev/null || exit 2; done
start $staying
ada resume $(ada resume) || bug "resume fails"
for n in $retired; do ada node remove --force $n || exit 2; done
ready $staying
ada check || bug "files of a good backup were not restored"
