#!/usr/bin/env bash
# A program outside the mount's PID namespace has found a directory. Another machine renames that. A mkdir of the new name must give EEXIST.
# See journal/bugs/the-guard-of-renames-refused-other-calls.md.
. "$(dirname "$0")/apart.bash"
mkdir $B/new || exit 2; mkdir $A/new 2>/dev/null; mv $B/new $B/current || exit 2
LC_ALL=C mkdir $A/current 2>&1 | tee $T/said; grep -q 'File exists' $T/said
