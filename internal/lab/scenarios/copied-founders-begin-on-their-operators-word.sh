#!/bin/bash
# Two of three founders' folders are made elsewhere, and copied to their machines. The cluster names them and waits, and begins once they are told to.
. "$(dirname "$0")/nodes.bash"
found 0 1 2
for n in 1 2; do mv $T/n$n $T/made$n; cp -r $T/made$n $T/n$n; done
start 0 1 2
await "the nodes name the way out" status_says "node begin' to nodes \[1 2\]"
"$FG" node begin $T/n1 || shows "node 1 cannot be told to begin"
await "they name the one that is left" status_says "node begin' to nodes \[2\]"
! is_ready 0 || shows "the cluster has begun without node 2"
"$FG" node begin $T/n2 || shows "node 2 cannot be told to begin"
ready 0 1 2; save first; all_is_there
fine "they begin"
