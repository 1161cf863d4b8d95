#!/bin/bash
# Node 2 alone cannot reach the store, and restarts with a few small blocks on its disk, which the others have uploaded. It must
# let go of those. Otherwise no node that restarts is ever ready, and node 2 cannot be removed. CONTROL=1 does not restart node 2.
. "$(dirname "$0")/s3.bash"
PATH=$PATH:/usr/sbin
python3 "$(dirname "$0")/store.py" 9000 0.0.0.0 2>/dev/null & PIDS="$PIDS $!"
await "the store answers" s3 9000 "" -o /dev/null
found 0 1 2; for n in 0 1 2; do use_store $n 9000 fg; done
sed -i s/127.0.0.1:9000/127.0.0.2:9000/ $T/n2/node.toml
start 0 1 2; ready 0 1 2; save first
refuse() { nft "flush ruleset; add table ip t; add chain ip t c { type filter hook output priority 0; }; add rule ip t c ip daddr $1 tcp dport 9000 reject with tcp reset" || exit 2; }
refuse 127.0.0.0/8
small_files 5; for i in 1 2 3 4 5; do ada put $T/files/$i /$i || bug "a small save fails while the store is down"; done
catch_up 2 0 1
[ -n "$CONTROL" ] || { stop 2; start 2; }
refuse 127.0.0.2
uploaded 0 1
stop 0; start 0
within 45 is_ready 0 || {
  curl -s --noproxy '*' 127.0.0.1:7502/readyz; as ada node remove --timeout 10s 2
  shows "every block is in the store, but node 0 is not ready, and nothing names node 2"
}
fine "node 0 is ready"
