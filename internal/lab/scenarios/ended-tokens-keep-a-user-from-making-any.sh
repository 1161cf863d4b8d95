#!/usr/bin/env bash
# A device has made 1,024 long tokens, and is revoked, which ends them all. The user's other device can still make one. CONTROL=1
# makes one fewer.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /out || exit 2
as second join --user bob --device second "$(as alice invite)" >$T/request 2>$T/said || exit 2
as alice approve --add-device --fingerprint "$(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said | head -1)" $T/request || exit 2
n=1024; [ -n "$CONTROL" ] && n=1023
for _ in $(seq $n); do as bob token create --ttl 300d /out >/dev/null 2>&1 || exit 2; done
as alice revoke bob/dev || exit 2
as second token create --unattended /out >/dev/null 2>$T/err && exit 0
id=$(as second token list | head -1 | cut -c1-16)
[ -n "$id" ] && as second token revoke $id && as second token create --unattended /out >/dev/null && exit 0
echo "bob has no token that works, and none is listed, but he can make none: $(cat $T/err)"
exit 1
