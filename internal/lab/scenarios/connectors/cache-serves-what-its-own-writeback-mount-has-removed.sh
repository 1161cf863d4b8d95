#!/bin/bash
# `cache serve` never serves a replaced or removed entry, and any command on a home waits for what its mount has deferred.
# Beside a `--writeback` mount of the same home, it serves an entry after `rm` on the mount has returned, and misses one that was just written.
# A server on any other machine answers rightly. There is no fault.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
need python3
cluster
must as alice cache create /cache --writers bob
mkdir src
for i in $(seq 200); do echo old >src/k$i; done
must as bob put -r src /cache/cache-entries
if control; then mount_as bob; else mount_as bob --writeback; fi
start bob cache serve /cache
for _ in 1 2; do # A mount defers changes once it has been writing there alone.
	for i in $(seq 30); do echo x >bob/cache/cache-entries/w$i || broken "writing on the mount"; done
	sleep 3
done
python3 - "$URL" >out <<'PY' || broken "$(<out)"
import http.client, os, sys
c, entries = http.client.HTTPConnection(sys.argv[1][7:]), "bob/cache/cache-entries"
def get(key):
    c.request("GET", "/" + key)
    answer = c.getresponse()
    return answer.status, answer.read()
def write(key):
    with open(f"{entries}/{key}", "w") as f: f.write("new")
for i in range(30): write(f"w{i}")
removed = missed = 0
for i in range(1, 201):
    assert get(f"k{i}") == (200, b"old\n")
    os.unlink(f"{entries}/k{i}")
    removed += get(f"k{i}")[0] == 200
    write(f"n{i}")
    missed += get(f"n{i}")[0] == 404
print(removed, missed)
PY
read -r removed missed <out
[ "$removed$missed" = 00 ] || fault "of 200 entries, $removed were served after their removal had returned, and $missed were missed after their close had"
