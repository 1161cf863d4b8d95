#!/usr/bin/env bash
# /docs was private, was emptied and lost its rule. Carol, who was never its reader, now works in /docs/new like everybody. Her
# "log -r /docs/new" fails with "not a reader of this directory", and shows none of her own changes. Plain "log" names the stretch and goes on.
# CONTROL=1: /docs was never private.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir /docs || exit 2
[ -n "$CONTROL" ] || { as alice rule set /docs --readers alice,bob && as alice rule remove /docs; } || exit 2
as carol mkdir /docs/new && echo one | as carol put - /docs/new/plan && as carol log /docs/new/plan || exit 2
as carol log -r /docs/new >$T/log 2>$T/said; cat $T/log $T/said
grep -q /docs/new/plan $T/log && exit 0
shows "a reader's log of her own directory shows nothing: $(tail -1 $T/said)"
