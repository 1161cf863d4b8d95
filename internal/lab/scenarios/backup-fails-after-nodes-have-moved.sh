#!/usr/bin/env bash
# Each of three nodes is moved as docs/operating.md says. A backup on any of them must still work.
. "$(dirname "$0")/runbook.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save a
for n in 0 1 2; do
  ada node add $(sed "s/:740/:741/" $T/name$n) >/dev/null 2>&1 || exit 2
  stop $n; sed -i 's/:740/:741/' $T/n$n/node.toml; start $n; ready $n
done
all_is_there
"$FG" node backup $T/n0 $T/backup || bug "a healthy cluster cannot be backed up"
