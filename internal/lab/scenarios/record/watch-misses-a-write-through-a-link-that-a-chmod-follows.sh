#!/bin/bash
# A watcher reports every change at or below its path; only of several writes through an outside hard link does it show just the last.
# One write through an outside name is followed by a chmod of the watched name. The watcher, and the log of the tree, show the chmod and no write.
# CONTROL=1 leaves the chmod out.
. "$(dirname "$0")/lib.bash"
build; up
program
