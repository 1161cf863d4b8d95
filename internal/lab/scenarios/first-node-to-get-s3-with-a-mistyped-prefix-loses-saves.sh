#!/bin/bash
# Three nodes get S3 one at a time, and the first has a mistyped prefix. That shows only at the second, and is then corrected.
# The files that were saved meanwhile must be there. The caches are as good as off, unless CACHE gives bytes. CONTROL=1 mistypes nothing.
. "$(dirname "$0")/s3.bash"
restart_with() { stop $1; use_store $1 9000 $2 ${CACHE:-1}; start $1; await "node $1 serves" has $1 node_ready -eq 1; }
store 9000; found 0 1 2; start 0 1 2; ready 0 1 2; ada mkdir /files; mkdir $T/files
prefix=typo; [ -z "$CONTROL" ] || prefix=fs
restart_with 0 $prefix; ready 0
for i in $(seq 30); do head -c 40K /dev/urandom >$T/files/$i; ada put $T/files/$i /files/$i || bug "a file cannot be saved"; done
restart_with 1 fs; restart_with 2 fs; uploaded 1 2
restart_with 0 fs; ready 0 1 2
none_is_lost() { ada cluster lost 2>&1 | grep -q ', 0 lost'; }
within 120 none_is_lost || shows "no count puts the blocks back"
for key in $(objects 9000 typo/); do s3 9000 $key -X DELETE; done
lost=$(unreadable); [ $lost = 0 ] || shows "$lost of 30 saved files are lost: $(head -1 $T/errors)"
fine "all files are there"
