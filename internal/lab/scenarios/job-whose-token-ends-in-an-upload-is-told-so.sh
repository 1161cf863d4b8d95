#!/usr/bin/env bash
# A job's token is revoked while it uploads a stream. It must be told so, and not that the servers are silent.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
TOKEN=$(as alice token create /) || exit 2
{
  head -c 40M /dev/urandom
  as alice token revoke $(as alice token list | cut -c1-16) >&2 && touch $T/revoked
  head -c 40M /dev/urandom
} | FORKGUARD_TOKEN=$TOKEN "$FG" --home $T/job --timeout 30s put - /big 2>$T/err
cat $T/err
[ -e $T/revoked ] || exit 2
grep -q 'refuse this job' $T/err
