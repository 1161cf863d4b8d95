#!/usr/bin/env bash
# Alice opens a file with O_TRUNC, and a child of hers locks it without having to wait. What Bob writes
# under his own lock, before or after that, must outlast her close.
HOW="before after" exec bash "$(dirname "$0")/childs-wait-for-a-lock-leaves-a-cut-unsaved.sh" "$@"
