#!/usr/bin/env bash
# Bob moves /b aside, makes it anew, and renames /a onto it. A restore cuts that off, and Carol then saves in /a, which stays
# there. /b had files on both histories, and must end as he had it. CONTROL=1: he does not make it anew.
. "$(dirname "$0")/restored.bash"
for name in a/x b/x; do echo $name | as bob put - /$name || exit 2; done
node backup
mount_as bob
mv $T/bob/b $T/bob/aside && { [ -n "$CONTROL" ] || mkdir $T/bob/b; } && mv -T $T/bob/a $T/bob/b && umount $T/bob || exit 2
while ours ${PIDS##* }; do sleep .1; done
restore_and_resume
echo newer | as carol put - /a/x || exit 2
as bob ls / 2>/dev/null
as bob recover --save-again
[ "$(as bob cat /a/x /b/x /aside/x | xargs)" = "newer a/x b/x" ]
