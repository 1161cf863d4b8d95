#!/bin/bash
# Bob accepts no vouches, and must replay Alice's save of 2,000 files over a link of 1 Mbit/s. Exit 0 if he finds her note consistent.
# The control reads a file over the same link, and compares the same note again. Needs root (a network namespace of its own, and tc).
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n "$0" "$@"
. "$(dirname "$0")/lib.bash"
sent() { tc -s qdisc show dev lo | awk '/Sent/ {print int($2/1e3)}'; }
ip link set lo up mtu 1500 || exit 2
"$FG" dev up $C --nodes 1 --users alice,bob,$(seq -s , -f user%g 17) >/dev/null 2>&1 || exit 2
mkdir $T/src
for i in $(seq 2000); do echo $i >$T/src/libhalyard-component-$i-1.0.0-linux-x86_64-release.tar.gz.sha256; done
echo hello | as alice put - /hello && as bob settings vouches no >/dev/null && as bob cat /hello >/dev/null || exit 2
# A note names only the last 16 devices that worked. After these, Bob needs a server to judge Alice's.
for i in $(seq 17); do as user$i ls / >/dev/null || exit 2; done
as alice put -r $T/src /src && as alice note >$T/note || exit 2
tc qdisc add dev lo root tbf rate 1mbit burst 16kb latency 100ms || exit 2
verdict=$(as bob --timeout 60s compare $T/note 2>/dev/null); carried=$(sent)
echo "Bob is told '$verdict', when the link has carried $carried kB"
[ "$carried" -ge 50 ] || exit 2   # far more than a handshake, so the node was answering
as bob --timeout 60s cat /hello >/dev/null && [ "$(as bob compare $T/note)" = consistent ] || exit 2   # control
echo "the same note is consistent after $(sent) kB"
case $verdict in consistent) exit 0 ;; unproven) exit 1 ;; *) exit 2 ;; esac
