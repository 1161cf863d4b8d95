#!/usr/bin/env bash
# The history that ee36c88 left in three ledgers moves to the block store, and outlasts a disk there.
. "$(dirname "$0")/frozen.bash"
thaw ee36c88
for n in 0 1 2; do run $n --warm-history 1s; done
ready 0 1 2

frozen=$(metric 0 node_epochs)
is_cold() {
  local user n
  for user in ada bob carol; do date | as $user put - /busy || bug "$user cannot save"; done
  for n in 0 1 2; do has $n node_pruned_epochs -gt $frozen || return; done
}
await "the old history has left every ledger" is_cold
ada rm /busy

stop 0
empty 0
start 0
ready 0
stop 1
all_that_was_frozen_is_there
as bob audit || bug "the audit fails"
