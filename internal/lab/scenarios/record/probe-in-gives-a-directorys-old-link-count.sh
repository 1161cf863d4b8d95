#!/bin/bash
# A read reflects every update saved before it began; of ProbeIn's directory only the Tree and the times may be old.
# Under a lease on /top/own, ProbeIn("/top/own") gives /top with the count of subdirectories from before a colleague's mkdir.
# CONTROL=1 takes no lease.
. "$(dirname "$0")/lib.bash"
build; up
program
