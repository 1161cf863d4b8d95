#!/bin/bash
# An update under a lock that is no longer held is refused with ErrLockLost.
# A holder is cut off, and a colleague takes its lock. Its EnsureDir of a directory that exists in a protected one, under that lock, succeeds.
# CONTROL=1 leaves the directory unprotected.
. "$(dirname "$0")/lib.bash"
build; up
program
