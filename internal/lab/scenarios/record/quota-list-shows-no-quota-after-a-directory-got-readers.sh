#!/bin/bash
# A read reflects every update that was saved before it began.
# While bob is idle, an empty directory gets readers of its own, and a directory inside it gets a quota. His "quota list DIR" shows no quota, and exits with 0.
# CONTROL=1 gives the directory no readers.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir /team && as bob stat /team >/dev/null || exit 2
[ "${CONTROL:-}" = 1 ] || as alice rule set /team --readers alice,bob --writers alice,bob || exit 2
as alice mkdir /team/out && as alice quota set /team/out --files 100 || exit 2
first=$(as bob quota list /team/out) && second=$(as bob quota list /team/out) && grep -q '^/team/out' <<<"$second" || exit 2
grep -q '^/team/out' <<<"$first" || shows "the first 'quota list /team/out' showed no quota, and the second showed it"
echo "ok: the quota was shown"
