#!/bin/bash
# 504 is for servers that were silent for --timeout. Over a steady link of 5 Mbit/s, with default flags, every PUT of 24 MB gets
# "504 no answer from the servers within 30s" and is not saved. `forkguard put` saves such a file over the same link.
[ -n "${APART:-}" ] || APART=1 exec unshare --net bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
need ip tc curl
must ip link set lo up mtu 1500
cluster
must as alice mkdir /team
start bob gateway --write /team
rate=5mbit
control && rate=100mbit
# Only the gateway's own port stays fast.
must tc qdisc add dev lo root handle 1: htb default 2
must tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 1500
must tc class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 1500
for end in sport dport; do must tc filter add dev lo parent 1: protocol ip u32 match ip $end "${URL##*:}" 0xffff flowid 1:1; done
must tc qdisc add dev lo parent 1:2 handle 2: tbf rate $rate burst 16kb latency 200ms
head -c 24M /dev/urandom >one
head -c 24M /dev/urandom >two
must as bob put one /team/one
began=$SECONDS
status=$(ask PUT /two -T two -m 200)
is_success "$status" || fault "put saved 24 MB over a link of $rate, but a PUT got $status after $((SECONDS - began)) s: $(<body)"
