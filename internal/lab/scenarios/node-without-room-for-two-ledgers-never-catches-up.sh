#!/usr/bin/env bash
# A node is stopped while the log moves on. Its disk has room for the leader's ledger in place of its own,
# but not beside it. It must catch up by itself, and until it can, it must at least say why.
# Open bug: expected to fail.
. "$(dirname "$0")/runbook.bash"
found 0 1 2
mkdir -p $T/n2/data; mount -t tmpfs -o size=700m tmpfs $T/n2/data || exit 2; MOUNTS="$MOUNTS $T/n2/data"
start 0 1 2; ready 0 1 2
# Long symlinks add 10 MB to the log and to the ledger each time that they are saved.
python3 -c "
import os
os.mkdir('$T/links')
for i in range(2500): os.symlink('x' * 4000, f'$T/links/{i}')" || exit 2
grow() { for i; do ada put -r $T/links /$i 2>/dev/null || exit 2; done; }
grow $(seq 10); catch_up 2 0 1; stop 2
grow $(seq 11 28)
free=$(df -B1M --output=avail $T/n2/data | tail -1)
fallocate -l $((free - 250))M $T/n2/data/other || exit 2
start 2
says_why() { as ada --timeout 5s cluster status 2>&1 | grep -q 'no room for the ledger'; }
for _ in $(seq 60); do
  is_ready 2 && exit 0
  says_why && bug "the node waits for room for two ledgers"
  sleep 1
done
exit 2
