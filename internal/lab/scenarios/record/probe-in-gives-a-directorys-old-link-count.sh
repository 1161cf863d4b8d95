#!/bin/bash
# A read reflects every update saved before it began; of ProbeIn's directory only the Tree and the times may be old.
# Under a lease on /top/own, ProbeIn("/top/own") gives /top with the count of subdirectories from before a colleague's mkdir.
# Cause: answerWalker (internal/device/walk.go:77) takes the directory from cachedDir (internal/device/leasecache.go:294), which
# keeps an ancestor's whole entry, though a lease does not cover its counts. A partial lease's active directories go the same way.
# The comments on Ancestor and ListWithDir excuse Links, and that on ProbeIn does not.
# CONTROL=1 takes no lease.
. "$(dirname "$0")/lib.bash"
build; up
program
