#!/bin/bash
# A single node, whose tree is on disk, cannot read its disk for a while. It must go on by itself afterwards. Needs strace.
. "$(dirname "$0")/nodes.bash"
is_traced() { ! grep -q '^TracerPid:\s*0' /proc/$1/task/*/status; }
found 0; echo 'tree_cache_bytes = 1' >>$T/n0/node.toml; start 0; ready 0; save first
mkdir $T/files; (cd $T/files; seq 3000 | xargs touch); ada put -r $T/files /files || bug "the files cannot be saved"
has_pages() { ada mkdir /$RANDOM$RANDOM; find $T/n0/data/ledger -name 'tree*' -size +0 | grep -q .; }
await "the tree has pages" has_pages
stop 0; start 0; ready 0
strace -f -qq -o /dev/null -e trace=pread64 -e inject=pread64:error=EIO -p ${PID[0]} 2>/dev/null & fault=$!; PIDS="$PIDS $!"
await "reads fail" is_traced ${PID[0]}
has_noticed() { as ada --timeout 2s ls /files >/dev/null 2>&1; grep -q 'cannot read the ledger' $T/log0 || ! kill -0 ${PID[0]} 2>/dev/null; }
await "the node notices" has_noticed
kill $fault
kill -0 ${PID[0]} || shows "the node has exited: $(tail -n 1 $T/log0)"
ready 0; all_is_there
fine "it has gone on"
