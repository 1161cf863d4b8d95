#!/usr/bin/env bash
# /proj/build has "--readers everyone", as docs/tokens.md advises. "rule set /proj --readers alice,bob" then prints that later
# devices "can read nothing of what /proj held before it was private". Eve is enrolled later, and is never a reader of /proj. Yet "cat --at"
# gives her the old files of /proj/build, and "log -r /" gives her the names that are saved there afterwards.
# CONTROL=1: /proj/build has no keys of its own.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir -p /proj/build || exit 2
[ -n "$CONTROL" ] || as alice rule set /proj/build --readers everyone --writers everyone || exit 2
echo SECRET | as bob put - /proj/build/signing.key && before=$(epoch) || exit 2
as alice rule set /proj --readers alice,bob >$T/said 2>&1 || { cat $T/said; echo "rule set refused"; exit 0; }
cat $T/said
grep -q /proj/build $T/said && { echo "rule set warned of /proj/build"; exit 0; }
echo more | as bob put - /proj/build/merger-with-initech || exit 2
enrol eve
as eve cat /proj/build/signing.key && shows "the newcomer reads the present file"
got=$(as eve cat --at $before /proj/build/signing.key); names=$(as eve log -r / | grep -c merger-with-initech)
[ "$got" != SECRET ] && [ $names = 0 ] && exit 0
shows "a newcomer who never could enter /proj reads '$got' in its past, and $names name that was saved after it became private"
