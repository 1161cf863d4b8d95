#!/usr/bin/env bash
# As restore-keeps-a-wrong-address, but by `node restore` on each node, with the join line that docs/backup.md asks for.
. "$(dirname "$0")/runbook.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
"$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
ada node add $(sed s/:7402/:7499/ $T/name2) >/dev/null 2>&1 || exit 2
await "the nodes know the wrong address" grep -q 7499 $T/n0/membership
crash 0 1 2
for n in 0 1 2; do
  echo "join = [$(sed 's/.*/"&"/' $T/name[012] | paste -sd ,)]" >>$T/n$n/node.toml
  empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || exit 2
done
start 0 1 2; ready 0 1 2
ada resume $(ada resume) || bug "resume fails"
crash 1
save b
all_is_there
