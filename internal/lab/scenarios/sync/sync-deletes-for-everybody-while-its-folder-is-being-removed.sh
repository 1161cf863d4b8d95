#!/usr/bin/env bash
# A sync changes nothing if the folder is being removed.
# Bob runs a plain "rm -rf" on his whole folder while "sync --watch --exclude node_modules" runs. The files that rm has
# reached before node_modules are deleted for everybody, and from Alice's folder.
# CONTROL=1: node_modules is empty.
. "$(dirname "$0")/lib.bash"; up
F=$T/folder
mkdir -p $F && for i in $(seq 40); do echo "work $i" >$F/file$i; done
as bob sync $F /team && as alice sync $T/hers /team || exit 2
# rm goes in the order in which the disk lists names. Find a project's name that comes after some files and before the record.
for attempt in $(seq 1000); do
  mkdir $F/app$attempt && echo more >$F/file-$attempt || exit 2
  before=$(ls -f $F | sed "/^app$attempt\$/,\$d")
  if grep -q '^file' <<<"$before" && ! grep -qx .forkguard-sync <<<"$before"; then app=$F/app$attempt; break; fi
  rmdir $F/app$attempt
done
[ -n "${app:-}" ] && mkdir $app/node_modules || exit 2
[ -n "$CONTROL" ] || python3 - $app/node_modules <<'P' || exit 2
import os, sys
for package in range(20000):
    d = f"{sys.argv[1]}/{package // 100}/{package}"
    os.makedirs(d)
    for name in "abcd": open(f"{d}/{name}.js", "w").close()
P
sync -f $F
as bob sync --exclude node_modules $F /team || exit 2
had=$(as alice ls /team | grep -c '^file')
background bob $T/watch.log sync --watch -v --exclude node_modules $F /team
await 20 grep -q 'in step' $T/watch.log || exit 2
sleep .8
began=$(date +%s%3N); rm -rf $F; echo "rm took $(($(date +%s%3N) - began)) ms"
sleep 3; tail -3 $T/watch.log
as alice sync $T/hers /team
left=$(as alice ls /team | grep -c '^file')
[ $left = $had ] || wrong "removing the whole folder deleted $((had - left)) of $had files for everybody; Alice's folder has $(ls $T/hers | grep -c '^file') left"
