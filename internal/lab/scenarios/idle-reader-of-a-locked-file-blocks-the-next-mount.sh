#!/usr/bin/env bash
# A pager has a log open, and never locks it. The mount is killed while a job holds flock on that log. Once the job
# has ended, the next mount must save changes. CONTROL=1: the pager has another file open.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; A=$T/alice
echo line >$A/log && echo line >$A/other || exit 2
shown=log; [ "$CONTROL" = 1 ] && shown=other
(exec 3<$A/$shown; touch $T/reads; exec sleep 60) >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
(exec 3>>$A/log; flock 3 && touch $T/holds; exec sleep 60) & JOB=$!; PIDS="$PIDS $JOB"
for _ in $(seq 100); do [ -e $T/reads -a -e $T/holds ] && break; sleep .1; done; [ -e $T/holds ] || exit 2
kill -9 $ALICE; while [ -e /proc/$ALICE ]; do sleep .1; done; kill $JOB; wait $JOB
umount -l $A; rmdir $A; mount_as alice
mkdir $A/unrelated || { echo "the lock's only holder has ended, and nothing can be saved:"; tail -1 $T/alice.log; exit 1; }
