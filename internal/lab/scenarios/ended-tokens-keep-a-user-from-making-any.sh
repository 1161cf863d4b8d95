#!/usr/bin/env bash
# A device has made 1,024 long tokens, as a build machine or its thief may, and is revoked, which ends them all. The
# user's other device is told "a user can have 1024 tokens at once: revoke some". But "token list" shows none, to him or
# to an administrator, so nobody has an ID to revoke. That lasts until they expire, up to a year.
# Breaks A99 (any user can make up to 1,024 tokens).
# Cause: internal/core/state/token.go, createToken, sweeps only by expiry, and so counts tokens that a revocation
# or a resume has ended, while client/token.go, workingTokens, hides those.
# CONTROL=1 makes one fewer.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /out || exit 2
as second join --user bob --device second "$(as alice invite)" >$T/request 2>$T/said || exit 2
as alice approve --add-device --fingerprint "$(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/said | head -1)" $T/request || exit 2
n=1024; [ -n "$CONTROL" ] && n=1023
for _ in $(seq $n); do as bob token create --ttl 300d /out >/dev/null 2>&1 || exit 2; done
as alice revoke bob/dev || exit 2
as second token create /out >/dev/null 2>$T/err && exit 0
id=$(as second token list | head -1 | cut -c1-16)
[ -n "$id" ] && as second token revoke $id && as second token create /out >/dev/null && exit 0
echo "bob has no token that works, and none is listed, but he can make none: $(cat $T/err)"
exit 1
