#!/usr/bin/env bash
# Node 2 is down while the two others are replaced. Back on its own disk, it must catch up. With CONTROL=1, node 1 stays.
# Open bug: expected to fail.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2; save before
stop 2
for new in 3 4 5; do add $new; start $new; ready $new; done
ada node drain 2 || bug "node 2 cannot be drained"
for old in 0 1; do
  [ -n "$CONTROL" ] && [ $old = 1 ] && continue
  ada node remove $old || bug "node $old cannot be removed"
  stop $old
done
save after
start 2
ada node undrain 2 || bug "node 2 cannot be made active"
if ! within 10 is_ready 2; then
  await "it asks for a join line" status_says "node 2: .*join line"
  stop 2; join_line 0 1 2 3 4 5 >>$T/n2/node.toml; start 2; ready 2
  shows "node 2 needs a join line, though all the others know it and can reach it"
fi
all_is_there
fine "node 2 is back"
