#!/usr/bin/env bash
# A node that has kept its blocks in S3 must not start without its [s3], or its files would read as tampering.
. "$(dirname "$0")/s3.bash"
store 9000; found 0; use_store 0 9000 team; start 0; ready 0; save report; stop 0
sed -i '/^\[s3\]/,$d' $T/n0/node.toml
refuses() { ! is_ready 0 || shows "the node is ready without its [s3]"; grep -q '^forkguard: .*has no .s3.' $T/log0; }
start 0; await "the node asks for its [s3]" refuses; wait ${PID[0]}
use_store 0 9000 team; start 0; ready 0; all_is_there
fine "the node asks for its [s3]"
