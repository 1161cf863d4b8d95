#!/bin/bash
# An update under a lock that is no longer held is refused, and reads after TryLock see all that earlier holders saved.
# An update under a NewKeptLock ends with ErrMayApply in a stall of 0.4 s, and its owner unlocks. The program's next owner gets the lock and
# reads the old file. The first update is then applied, others read it, and the second holder's save wipes it out.
# CONTROL=1 uses NewLock, whose release and take are ordered behind the update.
. "$(dirname "$0")/lib.bash"
build; up
program
