#!/usr/bin/env bash
# Carol writes in /proj/docs. "rule set /proj --readers alice,bob" shuts her out, and its help says that she "is taken out of the writers
# too, here and in the rules inside". She is not: when she is later let in again only to read, she can replace Bob's files.
# CONTROL=1: /proj has had readers of its own from the start.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir /proj || exit 2
[ -z "$CONTROL" ] || as alice rule set /proj --readers alice,bob,carol --writers alice,bob || exit 2
as alice mkdir /proj/docs && as alice rule set /proj/docs --writers bob,carol && echo good | as bob put - /proj/docs/plan || exit 2
as alice rule set /proj --readers alice,bob --writers alice,bob 2>/dev/null || exit 2
as carol cat /proj/docs/plan 2>/dev/null && exit 2
as alice rule list
as alice rule set /proj --readers alice,bob,carol && as carol cat /proj/docs/plan >/dev/null || exit 2
echo bad | as carol put - /proj/docs/plan || exit 0
shows "Carol was taken out of the readers and came back only as a reader, but she has replaced a file"
