#!/usr/bin/env bash
# B110: "get -r" goes on past a failed entry, and names it. Two directories of a snapshot have a file "env", and one is purged.
# The message must say which. CONTROL=1: nothing is purged.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/w/{prod,test}; echo 1 >$T/w/prod/env; echo 2 >$T/w/test/env
as alice put -r $T/w /w && as alice snapshot add s >/dev/null && as alice rm /w/prod/env || exit 2
[ -n "$CONTROL" ] || as alice purge --yes /w/prod/env >/dev/null 2>&1 || exit 2
as bob get -r --at s /w $T/got 2>$T/err; cat $T/err
[ -e $T/got/prod/env ] || grep -q prod/env $T/err && { echo "it is fetched or named"; exit 0; }
echo "prod/env is left out, and no message has its path"; exit 1
