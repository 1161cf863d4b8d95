#!/usr/bin/env bash
# Another program holds port 9090, where the manual once put "cache serve". The manual's command and its setting for Bazel
# still lead to Forkguard's cache. Needs root, for a network namespace.
[ -n "$IN_NAMESPACE" ] || IN_NAMESPACE=1 exec unshare -n bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
manual=$(dirname "$0")/../../../docs/caches.md
ip link set lo up && "$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice cache create /cache/tools --writers bob || exit 2
mkdir $T/other; python3 -m http.server -b 127.0.0.1 -d $T/other 9090 >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
for _ in $(seq 100); do curl -s --noproxy '*' -o /dev/null http://127.0.0.1:9090 && break; sleep .1; done
forkguard() { exec "$FG" --home $C/users/bob "$@"; }
command=$(grep -m1 '^    .*forkguard cache serve' $manual) && setting=$(grep -o -m1 'remote_cache=[^`]*' $manual) || exit 2
eval "$command"; PIDS="$PIDS $!"
eval "$setting"
curl -s --noproxy '*' $remote_cache | grep -q Forkguard && exit 0
echo "the manual sends Bazel to $remote_cache, where another program answers"; exit 1
