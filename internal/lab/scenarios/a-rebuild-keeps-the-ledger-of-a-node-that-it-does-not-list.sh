#!/usr/bin/env bash
# The only founder loses its disk while a new node catches up, whose ledger is still from before its own admission.
# A rebuild must keep that ledger, since there is no other.
. "$(dirname "$0")/rebuild.bash"
found 0; start 0; ready 0; make_dirs early 2; enrol bob
stop 0; cp -a $T/n0/data $T/early; start 0; ready 0
add 1; start 1; ready 1; stop_together 0 1
empty 0; empty 1; cp -a $T/early/{ledger,log} $T/n1/data
start_and_listen 0 1
must_rebuild 0 0 1
as bob --timeout 120s ls /early2 && as bob --timeout 120s mkdir /later || bug "the rebuilt cluster does not serve"
await "node 0 votes alone" has 0 node_voters -eq 1
stop 1; ready 0
as bob --timeout 120s audit >/dev/null || bug "the history is not whole without the unlisted node"
