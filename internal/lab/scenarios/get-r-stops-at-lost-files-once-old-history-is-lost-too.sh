#!/bin/bash
# Three nodes lose the blocks of 100 files, and those of cold history. One more file is saved. All nodes are up, so "get -r"
# must name the lost files and fetch that one. CONTROL=1 keeps the history warm, so that only files are lost.
. "$(dirname "$0")/nodes.bash"
warm=1s; [ -z "$CONTROL" ] || warm=1h
found 0 1 2; for n in 0 1 2; do run $n --warm-history $warm; done; ready 0 1 2; enrol bob
mkdir $T/files; for i in $(seq 100); do head -c 70K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files || bug "the files cannot be saved"
has_cooled() { as bob mkdir /b$RANDOM$RANDOM; ada mkdir /a$RANDOM$RANDOM; for n in 0 1 2; do has $n node_pruned_epochs -gt 5 || return 1; done; }
[ -n "$CONTROL" ] || await "history becomes cold" has_cooled
stop 0 1 2; rm $T/n[012]/data/blocks/*.pack1*; start 0 1 2; ready 0 1 2
ada put $T/files/1 /files/zz || bug "the cluster does not save"
rm -rf $C/users/ada/cache
as ada get -r /files $T/got 2>$T/errors; code=$?
named=$(grep -c skipped $T/errors)
[ $named = 100 ] && cmp -s $T/files/1 $T/got/zz || shows "exit $code, $named of 100 lost files named, fetched: '$(ls $T/got)'; $(grep -v skipped $T/errors | head -1)"
fine "the lost files are named, and the other is fetched"
