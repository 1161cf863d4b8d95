#!/bin/bash
# The runbooks for ForkguardBlocksAtRisk, ForkguardNotCounting and ForkguardNotCollecting. Each alert's condition
# comes about as nodes go down, and must clear by itself once they are started.
. "$(dirname "$0")/runbook.bash"
some_node() { local n; for n in 0 1 2; do has $n "$@" && return; done; false; }
found 0 1 2; start 0 1 2; ready 0 1 2; save first
ada retention 2s || exit 2

crash 2; save second
await "blocks are said to be at risk" some_node node_blocks_short -gt 0
start 2; ready 2
await "no block is at risk" status_says "blocks: 0 short of copies, 0 lost"

crash 1 2
await "collection is said to fail" has 0 node_collection_failing -eq 1
grep -q "cannot collect garbage" $T/log0 || bug "the log does not say why"
stop 0; start 0
await "no count is reported" has 0 node_blocks_counted_timestamp_seconds -eq 0
start 1 2; ready 0 1 2
await "the blocks are counted again" some_node node_blocks_counted_timestamp_seconds -gt 0

crash 1 2
await "collection is said to fail" has 0 node_collection_failing -eq 1
start 1 2
await "collection goes on" has 0 node_collection_failing -eq 0
all_is_there
