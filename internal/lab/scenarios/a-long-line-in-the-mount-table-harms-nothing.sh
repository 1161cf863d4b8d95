#!/usr/bin/env bash
# An unrelated overlay has a line of over 64 KB in the table of mounts. A mount must go on showing a colleague's changes,
# and put -r must still leave out a mount below its source.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/two.bash"
echo old | as bob put - /gone && mount_as alice && cat $T/alice/gone >/dev/null && mkdir -p $T/top/{team,image} || exit 2
MOUNTS="$T/top/team $T/top/image $MOUNTS"; mount --bind $T/alice $T/top/team || exit 2
py <<'PY' || exit 77 # Before Linux 6.8 an overlay's options are one page at most.
import ctypes
call = ctypes.CDLL(None).syscall; MOVE_MOUNT, FSOPEN, FSCONFIG, FSMOUNT = 429, 430, 431, 432
overlay = call(FSOPEN, b"overlay", 0)
for i in range(400):
    layer = f"{T}/layers/{i:0160}"; os.makedirs(layer)
    assert call(FSCONFIG, overlay, 1, b"lowerdir+", layer.encode(), 0) == 0
assert call(FSCONFIG, overlay, 6, None, None, 0) == 0
assert call(MOVE_MOUNT, call(FSMOUNT, overlay, 0, 0), b"", -100, (T + "/top/image").encode(), 4) == 0
PY
[ "$(wc -L </proc/self/mountinfo)" -gt 65536 ] || exit 2
as carol put -r --dry-run $T/top /copy 2>&1 | tee $T/said | grep team/gone && exit 1
grep -q 'is a mount of Forkguard' $T/said && as bob rm /gone || exit 2
LC_ALL=C cat $T/alice/gone 2>&1 | tee /dev/stderr | grep -q 'No such file'
