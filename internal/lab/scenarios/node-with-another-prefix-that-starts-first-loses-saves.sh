#!/bin/bash
# Three nodes with S3. Node 2 has a mistyped prefix, and so is to upload nothing. All crash just after some small saves, and
# node 2 is the first to start again. Once its prefix is corrected, every saved file must be there.
# The store is paused during the saves only to fix the timing, and the caches are as good as off. CONTROL=1 starts node 2 last.
. "$(dirname "$0")/s3.bash"
store 9000; found 0 1 2; for n in 0 1; do use_store $n 9000 fs 1; done; use_store 2 9000 typo 1
start 0 1 2; ready 0 1; await "node 2 notices" status_says "not that of most"
small_files 10; ada mkdir /files
kill -STOP $STORE
for file in $T/files/*; do ada put $file /files/${file##*/} || bug "a file cannot be saved"; done
kill -STOP ${PID[@]}; crash 0 1 2; kill -CONT $STORE
has_strayed() { objects 9000 typo/blocks/ >/dev/null; }
if [ -n "$CONTROL" ]; then start 0 1; uploaded 0 1; start 2; else start 2; within 4 has_strayed && uploaded 2; start 0 1; fi
for n in 0 1; do await "node $n serves" has $n node_ready -eq 1; done; uploaded 0 1
ada cluster lost >/dev/null 2>&1 # a chance to rescue blocks from memory
stop 0 1 2; use_store 2 9000 fs 1; start 0 1 2; ready 0 1 2; uploaded 0 1 2
ada cluster lost >/dev/null 2>&1
lost=$(unreadable); [ $lost = 0 ] || shows "$lost of 10 saved files are lost: $(head -1 $T/errors)"
fine "all files are there"
