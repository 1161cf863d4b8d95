#!/bin/bash
# Reads after TryLock see all that earlier holders saved.
# An update under a lock times out with ErrMayApply behind other saves in a protected directory. Its owner unlocks that range, and keeps another.
# A colleague locks the range and reads the old file. The update is then applied, while he holds the lock.
# CONTROL=1 keeps no other range, so the update is refused.
. "$(dirname "$0")/lib.bash"
build; up
program
