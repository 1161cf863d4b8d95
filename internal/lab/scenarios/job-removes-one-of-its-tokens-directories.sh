#!/bin/bash
# A job can neither move nor remove one of its token's directories, even if another of them contains it.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice mkdir -p /build/cache && as alice mkdir /other || exit 2
outer=/build; [ "$CONTROL" = 1 ] && outer=/other
token=$(as alice token create $outer /build/cache 2>/dev/null) || exit 2
FORKGUARD_TOKEN=$token "$FG" --home $T/job rm -r /build/cache 2>/dev/null
as alice stat /build/cache >/dev/null 2>&1 && exit 0
echo "a job removed one of its token's directories"; exit 1
