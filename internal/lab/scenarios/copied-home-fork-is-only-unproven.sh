#!/bin/bash
# Two jobs start from one image of a home. The first is forked, reads a stale file and exits with 0. Both notes are sealed.
# With no server, notes need not prove that fork: see journal/bugs/a-fork-was-only-unproven.md. But neither side may be told
# "consistent", and the colleague must finish nothing more, and have her alarm from the first answer of a server.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --hostile >/dev/null 2>&1 || exit 2
echo old | as alice put - /f || exit 2
as bob cat /f >/dev/null || exit 2
cp -a $C/users/bob $C/users/job2
"$FG" dev attack $C fork bob >/dev/null || exit 2
echo new | as alice put - /f || exit 2
got=$(as bob cat /f); as bob note >$T/b
"$FG" dev attack $C --stop >/dev/null
for i in 1 2 3 4; do as job2 cat /f >/dev/null 2>&1; done
as alice cat /f >/dev/null; as alice note >$T/a
adversary=$(cat $C/adversary/pid)
kill -STOP $adversary
x=$(as alice compare $T/b 2>/dev/null); y=$(as bob compare $T/a 2>/dev/null)
kill -CONT $adversary
echo "job 1 read '$got'; alice is told '$x', and job 1 '$y'"
[ "$got" = old ] || exit 2
for verdict in "$x" "$y"; do [ "$verdict" = forked ] || [ "$verdict" = unproven ] || exit 1; done
read=$(as alice cat /f 2>/dev/null)
[ $? = 4 ] && [ -z "$read" ]
