#!/usr/bin/env bash
# Bob makes a token for a private directory, is taken out of its readers' group, and is put back. His jobs work there again, as he
# does. CONTROL=1 changes the keys with rekey instead.
. "$(dirname "$0")/lib.bash"
keyed
"$FG" dev up $C >/dev/null 2>&1 || exit 2
job() { local h=$1; shift; FORKGUARD_TOKEN=$TOK "$FG" --timeout 15s --home $T/$h "$@"; }
as alice mkdir /p && as alice group add g alice bob && as alice rule set /p --readers @g && echo one | as alice put - /p/f || exit 2
TOK=$(as bob token create /p 2>/dev/null) && [ "$(job j1 cat /p/f)" = one ] || exit 2
if [ "$CONTROL" = 1 ]; then as alice rekey; else as alice group remove g bob; fi || exit 2
as alice group add g bob && [ "$(as bob cat /p/f)" = one ] || exit 2
as bob token list
out=$(job j2 cat /p/f 2>&1); rc=$?
[ $rc = 0 ] && [ "$out" = one ] && exit 0
[ "$(as bob cat /p/f)" = one ] || exit 2
as alice rekey; echo "after a rekey: $(job j3 --timeout 3s cat /p/f 2>&1 | head -1)"
echo "the maker reads the file, but his job exits with $rc: $(echo "$out" | head -1)"; exit 1
