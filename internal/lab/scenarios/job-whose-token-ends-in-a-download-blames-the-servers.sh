#!/usr/bin/env bash
# A job is fetching a large file when its token's time is up (WHY=expiry, the default), or when the token is revoked
# (WHY=token), or a device is revoked during its download (WHY=device). It must be told so, and not that the servers are silent.
# CONTROL=1 lets the token last.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
head -c 80M /dev/urandom >$T/big
keyed /out && as alice put $T/big /out/big || exit 2
WHY=${WHY:-expiry}; [ -n "$CONTROL" ] && WHY=none
ttl=1h; [ $WHY = expiry ] && ttl=4s
TOKEN=$(as bob token create --ttl $ttl /out) || exit 2
reader() { if [ $WHY = device ]; then as carol "$@"; else FORKGUARD_TOKEN=$TOKEN "$FG" --home $T/job "$@"; fi; }
{ reader --timeout 15s cat /out/big 2>$T/err; echo $? >$T/code; } | {
  head -c 1 >$T/first
  case $WHY in
    token) as bob token revoke $(as bob token list | cut -c1-16) ;;
    device) as alice revoke carol ;;
  esac
  sleep 7; cat >/dev/null
}
[ -s $T/first ] || { cat $T/err; exit 2; }
as alice stat /out/big >/dev/null || exit 2
cat $T/err
[ $(cat $T/code) = 3 ] || exit 0
reader stat /out/big
echo "a download that healthy servers had refused waited for all of --timeout, and exited with 3: $(head -1 $T/err)"
exit 1
