#!/usr/bin/env bash
# The servers answer, and refuse a revoked device. Its page must not say that they are silent.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as bob ls / >/dev/null && as alice revoke bob >/dev/null || exit 2
"$FG" --home $C/users/bob web >$T/url & PIDS=$!; disown
for _ in $(seq 600); do [ -s $T/url ] && break; sleep .1; done
curl -sf --noproxy '*' $(cat $T/url) >$T/page || exit 2
grep '<h1>' $T/page
grep -q 'This device cannot work' $T/page
