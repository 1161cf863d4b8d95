#!/usr/bin/env bash
# A directory of mode 700 is removed, and a file in it is restored. The directory comes back with its own mode. B46.
# CONTROL=1 removes only the file.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 && mkdir -m 700 $T/secrets && echo key > $T/secrets/key && chmod 644 $T/secrets/key || exit 2
as alice put -r $T/secrets /app/secrets && as alice snapshot add v1 >/dev/null || exit 2
as alice rm -r /app/secrets${CONTROL:+/key} || exit 2
as alice restore --at v1 /app/secrets/key || exit 0 # a refusal would do
as alice get -r /app $T/out || exit 2
mode=$(stat -c %a $T/out/secrets)
[ $mode = 700 ] && exit 0
echo "restore brought back a directory of mode 700 with mode $mode"; exit 1
