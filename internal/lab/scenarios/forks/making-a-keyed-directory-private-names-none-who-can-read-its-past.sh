#!/usr/bin/env bash
# docs/people.md: "Whoever has had its keys can still read what it held until now. The command names them, so that you can replace any
# secret". /out has "--readers everyone" and a file. "rule set /out --readers alice,bob" prints nothing, though Carol can still read that file.
# CONTROL=1: /out has no keys of its own, and Carol is named.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir /out || exit 2
[ -n "$CONTROL" ] || as alice rule set /out --readers everyone --writers everyone || exit 2
echo SECRET | as bob put - /out/k && before=$(epoch) || exit 2
as alice rule set /out --readers alice,bob >$T/said 2>&1 || exit 2
cat $T/said
[ "$(as carol cat --at $before /out/k)" = SECRET ] && ! grep -q 'carol\|everyone' $T/said || exit 0
shows "Carol can still read the directory's present file, in its past, and rule set named nobody"
