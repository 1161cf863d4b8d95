#!/usr/bin/env bash
# A removal that got no answer is withdrawn once it is ten seconds old, unless the servers already have it.
# Bob's link fails just as his `rm -r` sends its update, so the command exits 3. Over ten seconds later the servers still lack it, and Carol saves
# new work there. Bob's link then returns, and he runs nothing. Exit 0 if her file survives. Needs root (a network namespace of its own).
# CONTROL=1 has the link fail before the command connects.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
ip link set lo up && "$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
port=$(ss -Hltn | awk '{ sub(/.*:/, "", $4); print $4 }' | paste -sd,)
drop() { nft "add table inet t; add chain inet t c { type filter hook input priority 0; }; flush chain inet t c; $*" || exit 2; }
unsent() { ss -Htn state fin-wait-1 | awk '$2 > 100 { sub(/.*:/, "", $3); print $3 }' | paste -sd,; }
# The link fails ever earlier, until the servers miss the removal.
for bytes in $([ -n "$CONTROL" ] && echo 1 || seq 4600 -100 1000); do
  dir=/builds$bytes; drop; echo old | as bob put - $dir/old || exit 2
  drop "add rule inet t c tcp dport { $port } quota over $bytes bytes drop"
  as bob --timeout 1s rm -r $dir 2>$T/rm; code=$? from=$(unsent)
  drop "${from:+add rule inet t c tcp sport { $from \} drop; add rule inet t c tcp dport { $from \} drop}"
  [ $code = 3 ] && as carol stat $dir/old >/dev/null 2>&1 && break
done
cat $T/rm; grep -q "may still apply" $T/rm || exit 2
sleep 12; echo new | as carol put - $dir/new && as carol stat $dir/old >/dev/null || exit 2
drop; for _ in $(seq 20); do sleep 1; as carol stat $dir/new >/dev/null 2>&1 || break; done
got=$(as carol cat $dir/new 2>&1); echo "Carol now gets: $got"; as bob ls / >/dev/null
[ "$got" = new ]
