#!/usr/bin/env bash
# Nodes have host names, as in docs/operating.md, and the first of two name servers falls silent. Commands must work,
# and a restarted node must rejoin. With both silent, running nodes must still find each other, and commands must name DNS.
. "$(dirname "$0")/runbook.bash"
cat >$T/dns.py <<'PY'
import os, select, socket, sys
socks = []
for ip in ("127.0.0.61", "127.0.0.62"):
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); s.bind((ip, 53)); socks.append(s)
while True:
    for s in select.select(socks, [], [])[0]:
        q, who = s.recvfrom(2048)
        if os.path.exists(sys.argv[1] + str(socks.index(s))): continue
        end = q.index(0, 12) + 5
        a = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" if q[end-4:end-2] == b"\0\1" else b""
        s.sendto(q[:2] + b"\x85\x80\0\1\0" + bytes([bool(a)]) + b"\0\0\0\0" + q[12:end] + a, who)
PY
python3 $T/dns.py $T/silent & PIDS="$PIDS $!"; disown
printf 'nameserver 127.0.0.61\nnameserver 127.0.0.62\n' >$T/resolv.conf
mount --bind $T/resolv.conf /etc/resolv.conf || exit 2 # in this script's own namespace
init() { for n; do "$FG" node init $T/n$n --addr fg$n.example.test:$((7400 + n)) >$T/name$n || exit 2; done; }
sleep .5; found 0 1 2; start 0 1 2; ready 0 1 2; save a
touch $T/silent0
as ada --timeout 30s ls / || bug "ls fails"
as ada --timeout 30s put $T/saved/a /b || bug "put fails"
[ $(as ada --timeout 30s cluster status | grep -c ' ready ') = 3 ] || bug "cluster status takes nodes to be down"
stop 2; start 2
end=$((SECONDS + 45))
until is_ready 2; do [ $SECONDS -lt $end ] || bug "a restarted node has not rejoined"; sleep .5; done

touch $T/silent1
ss -K -t state established '( dport >= :7400 and dport <= :7402 )' >/dev/null 2>&1 # where the kernel can, they must dial again
sleep 3; ready 0 1 2
as ada --timeout 20s ls / 2>&1 | grep DNS || bug "ls does not name DNS"
as ada --timeout 20s cluster status 2>&1 | grep DNS || bug "cluster status does not name DNS"
stop 2; start 2
await "the log names DNS" grep -q DNS $T/log2
