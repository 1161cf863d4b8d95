#!/usr/bin/env bash
# A job copies files to a --writeback mount while the node hesitates, and unmounts as soon as it can. Its container
# then ends, which kills the mount, and nobody uses its home again. Every file must be saved.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice --writeback; ALICE=${PIDS##* }; NODE=$(cat $C/nodes/*/pid)
mkdir $T/alice/out $T/want; for i in $(seq 100); do echo $i >$T/want/$i; done
for i in $(seq 20); do echo warm >$T/alice/out/1; ls $T/alice/out >/dev/null; sleep .05; done; sync $T/alice
(cd $T/alice/out && kill -STOP $NODE && { (cd /; sleep 3; kill -CONT $NODE) & cp $T/want/* .; }) || exit 2
for _ in $(seq 600); do umount $T/alice 2>/dev/null && break; sleep .1; done
mountpoint -q $T/alice && { echo "it could never be unmounted"; exit 1; }
kill -9 $ALICE 2>/dev/null; kill -CONT $NODE
as bob get -r /out $T/got >/dev/null 2>&1 || exit 2
diff -rq $T/want $T/got || exit 1
