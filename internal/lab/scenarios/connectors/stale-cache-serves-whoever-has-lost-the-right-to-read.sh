#!/bin/bash
# A cache that loses the right to read answers 403, and `token revoke` returns once no job answers from its cache.
# With `--stale 10m`, which the manual says concerns only replaced and removed entries, `cache serve` goes on giving hits with no message, for up to
# ten minutes after its token was revoked or has expired. For a user who was taken out of the readers it even fetches from the servers entries that
# the machine never had.
. "$(dirname "$0")/lib.bash"
need curl
cluster
must as alice cache create /cache --writers alice
mkdir src
for i in $(seq 300); do echo "entry $i" >src/k$i; done
head -c 300000 /dev/urandom >src/large
must as alice put -r src /cache/cache-entries
flags=(--stale 10m)
control && flags=()
warm() { for _ in $(seq 10); do curl -sf "$URL/k[1-200]" >/dev/null || broken "no hit"; sleep .1; done; }
wrong=

TOKEN=$(as bob token create --unattended --read-only /cache 2>made) || broken "token create"
start job cache serve "${flags[@]}" /cache
warm
must as bob token revoke "$(awk '{ print $2; exit }' made)"
sleep 5
status=$(ask GET /k5)
[ "$status" = 403 ] || wrong="5 s after token revoke, an entry gave $status \"$(<body)\";"

start carol cache serve "${flags[@]}" /cache
warm
must as alice rule set /cache --readers alice
sleep 5
status=$(ask GET /large)
[ "$status" = 403 ] || wrong="$wrong 5 s after its user left the readers, a large entry that was never fetched gave $status and $(wc -c <body) bytes"
[ -z "$wrong" ] || fault "$wrong"
