#!/bin/bash
# Reads after TryLock see all that earlier holders saved.
# An update under a lock times out with ErrMayApply behind other saves in a protected directory. Its owner unlocks that range, and keeps another.
# A colleague locks the range and reads the old file. The update is then applied, while he holds the lock.
# Cause: a renewal is signed at once (internal/device/hold.go:356), ahead of updates that wait unsigned in the slow lane
# (internal/device/serial.go:28), and a fence names the hold and not its ranges (internal/core/state/hold.go:161).
# CONTROL=1 keeps no other range, so the update is refused.
. "$(dirname "$0")/lib.bash"
build; up
program
