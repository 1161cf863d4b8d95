#!/usr/bin/env bash
# A command that a mount runs is cut off, and says that its update may still apply. The next command must show how that ended.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -nm bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
ip link set lo up && "$FG" dev up $C >/dev/null 2>&1 || exit 2
alice=(setpriv --regid 4242 --clear-groups "$FG" --home $C/users/alice) # the group lets her alone be cut off
mkdir $T/alice; MOUNTS=$T/alice
"${alice[@]}" mount $T/alice 2>$T/log & PIDS=$!; disown
for _ in $(seq 600); do grep -q mounted $T/log && break; sleep .1; done
for i in 1 2; do
  echo old | "${alice[@]}" --timeout 120s put - /f || exit 2
  nft "add table inet cut; add chain inet cut out { type filter hook output priority 0; }
    add rule inet cut out meta skgid 4242 meta l4proto tcp reject with tcp reset" || exit 2
  sleep 3 # so that her keys must be confirmed before the update is sent
  echo new | "${alice[@]}" --timeout 2s put - /f
  "${alice[@]}" --timeout 120s cat /f >$T/seen & look=$!
  sleep 1; nft delete table inet cut; wait $look || exit 2
  echo later | "${alice[@]}" --timeout 120s put - /later || exit 2
  [ $(cat $T/seen) = $(as bob --timeout 120s cat /f) ] || { echo "BUG: the update applied after the next command had missed it"; exit 1; }
done
