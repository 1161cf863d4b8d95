#!/usr/bin/env bash
# A file has a second name in a directory where the job may not write. The job's write must fail at open, since a shell ignores close.
# CONTROL=1 mounts as the token's maker instead.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /out && as alice rule set /out --readers everyone --writers alice,bob || exit 2
mount_as alice; mkdir $T/alice/out/release && echo old >$T/alice/out/f && ln $T/alice/out/{,release/}f || exit 2
as alice rule set /out/release --writers alice || exit 2
token=$("$FG" --home $C/users/bob token create /out 2>/dev/null) || exit 2
if [ -n "$CONTROL" ]; then mount_as bob; else FORKGUARD_TOKEN=$token mount_as bob; fi
[ "$(cat $T/bob/out/f)" = old ] || exit 2
echo new >>$T/bob/out/f || exit 0
grep -q new $T/alice/out/f || { echo "the job's echo succeeded, and nothing was saved"; exit 1; }
