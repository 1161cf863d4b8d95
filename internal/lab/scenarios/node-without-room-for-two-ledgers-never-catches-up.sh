#!/usr/bin/env bash
# A node is stopped while the log moves on. At first its disk has no room for what it has missed, and it must say so.
# Then it has room for the leader's ledger in place of its own, but not beside it, and it must catch up by itself.
. "$(dirname "$0")/runbook.bash"
found 0 1 2
mkdir -p $T/n2/data; mount -t tmpfs -o size=1200m tmpfs $T/n2/data || exit 2; MOUNTS="$MOUNTS $T/n2/data"
start 0 1 2; ready 0 1 2
# Long symlinks add 10 MB to the log each time that they are saved, and 20 to the ledger: in the epochs, and in the state.
python3 -c "
import os
os.mkdir('$T/links')
for i in range(2500): os.symlink('x' * 4000, f'$T/links/{i}')" || exit 2
grow() { for i; do ada put -r $T/links /$i 2>/dev/null || exit 2; done; }
grow $(seq 10); catch_up 2 0 1; stop 2
grow $(seq 11 28)
room=450
ledger_is_larger() { [ $(du -cm $T/n0/data/ledger/*.sst 2>/dev/null | tail -1 | cut -f1) -gt $room ]; }
await "the leader's ledger is larger than the room" ledger_is_larger
free=$(df -B1M --output=avail $T/n2/data | tail -1)
fallocate -l $((free - room))M $T/n2/data/other && fallocate -l $((room - 50))M $T/n2/data/more || exit 2
start 2
await "the node says that it has no room" status_says 'no room for the history'
crash 2; rm $T/n2/data/more; start 2
for _ in $(seq 60); do
  if is_ready 2; then
    catch_up 2 0 1
    ! grep "fetched all of the history\|another history" $T/log2 || bug "the node has not replayed what it missed"
    exit 0
  fi
  sleep 1
done
bug "the node waits for room for two ledgers"
