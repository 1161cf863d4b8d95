#!/bin/bash
# An update under a lock that is no longer held is refused with ErrLockLost.
# A holder is cut off, and a colleague takes its lock. Its EnsureDir of a directory that exists in a protected one, under that lock, succeeds.
# Cause: a rehearsal that writes nothing, or is refused, stands for the update (internal/device/protected.go:74), and a rehearsal
# does not look at fences (internal/core/state/look.go:121).
# CONTROL=1 leaves the directory unprotected.
. "$(dirname "$0")/lib.bash"
build; up
program
