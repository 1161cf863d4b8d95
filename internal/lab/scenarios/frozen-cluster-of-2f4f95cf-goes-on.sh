#!/usr/bin/env bash
# Three nodes' folders, the homes, the tokens and a write-back log, as 2f4f95cf left them, open whole and go on.
. "$(dirname "$0")/frozen.bash"
thaw 2f4f95cf
start 0 1 2
ready 0 1 2

cluster_goes_on

# A replaced disk is refilled from the old ones.
stop 0
empty 0
start 0
ready 0
all_is_there
