#!/bin/bash
# On a link of 1 Mbit/s, 6 MB take about a minute. With default settings, a put, a get and a cache's upload
# must finish, and the link carry under twice the file for each. Needs root, and tc.
[ -n "${APART:-}" ] || APART=1 exec unshare -n "$0" "$@"
. "$(dirname "$0")/lib.bash"
need ip tc curl
must ip link set lo up mtu 1500
cluster --nodes 1
must alice cache create /cache --writers carol
must bob ls / >/dev/null
cache_as carol
head -c 6M /dev/urandom >one; head -c 6M /dev/urandom >two
narrow "${RATE:-1mbit}"
bad=
try() {
	local what=$1 began=$(now) before=$(carried_mb) out status mb
	shift
	out=$(timeout 170 "$@" 2>&1); status=$? mb=$(($(carried_mb) - before))
	echo "$what: exit $status after $((($(now) - began) / 1000)) s; the link carried $mb MB ${out:0:200}"
	[ $status = 0 ] && [ $mb -le 12 ] || bad="$bad$what; "
}
try put "$FG" --home c/users/alice put one /one
alice stat /one >/dev/null 2>&1 && try get "$FG" --home c/users/bob get /one copy
try "upload to the cache" curl -sSf --noproxy '*' -T two "$URL/entry"
cat cache.log
[ -z "$bad" ] || fault "each to succeed, and to send the file once" "$bad"
