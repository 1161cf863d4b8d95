#!/usr/bin/env bash
# docs/keys.md: a directory gets new tags "when it is made private with files in it", and "if it is interrupted, repeat it or run
# rekey". "rule set /keys --readers" is interrupted, and "rekey" finishes it with no warning. /keys then keeps the root's key of tags for good, so
# every user, even one who is enrolled later and never had a key of /keys, can test guesses of its new names. The plain "log -r /" does that
# for her: it spells a name in /keys if she has made a file of that name elsewhere.
# CONTROL=1: the interrupted command is repeated instead.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir /keys && echo old | as bob put - /keys/old || exit 2
"$FG" --home $C/users/alice rule set /keys --readers alice,bob & setter=$!; PIDS="$PIDS $setter"
is_private() { as bob rule list | grep -Eq '^/keys +alice,bob +alice,bob'; }
for _ in $(seq 300); do is_private && break; sleep .05; done
kill $setter; wait $setter && exit 2
is_private || exit 2
if [ -n "$CONTROL" ]; then as alice rule set /keys --readers alice,bob; else as alice rekey; fi >$T/said 2>&1 || exit 2
grep -i 'guess' $T/said && { echo "it warned"; exit 0; }
enrol eve
as eve mkdir /guesses || exit 2
for name in merger-with-globex merger-with-initech merger-with-hooli; do echo | as eve put - /guesses/$name || exit 2; done
echo terms | as bob put - /keys/merger-with-initech || exit 2
as eve ls /keys 2>/dev/null && exit 2
as eve log -r / >$T/log || exit 2
grep /keys/merger $T/log || exit 0
shows "a newcomer who never could read /keys has confirmed her guess of a name that was saved there later"
