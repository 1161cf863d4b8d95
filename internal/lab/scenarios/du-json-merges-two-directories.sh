#!/usr/bin/env bash
# A119. "du --json" must keep apart two directories whose names are not UTF-8. CONTROL=1 spells them in UTF-8.
. "$(dirname "$0")/lib.bash"
command -v jq >/dev/null && "$FG" dev up $C --users admin >/dev/null 2>&1 || exit 2
a=$'b\xe4r'; b=$'b\xfcr'; [ -n "$CONTROL" ] && { a=$'b\xc3\xa4r'; b=$'b\xc3\xbcr'; }
mkdir -p $T/src/$a $T/src/$b; echo 12 >$T/src/$a/f; echo 123456 >$T/src/$b/f
as admin put -r $T/src /p >/dev/null && as admin du --json /p >$T/du || exit 2
[ "$(jq '[.directories[].bytes] | add' $T/du)" = 10 ] && exit 0
echo "two directories of 3 and 7 bytes are read as $(jq -ac .directories $T/du)"; exit 1
