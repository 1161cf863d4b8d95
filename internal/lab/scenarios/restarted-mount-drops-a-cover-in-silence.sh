#!/usr/bin/env bash
# A private file is bound over a shared one. The mount is killed and started again, as its systemd unit does by itself.
# The next private write must not reach the shared file. CONTROL=1: no kill.
. "$(dirname "$0")/two.bash"
echo shared | as bob put - /app/.env && echo private >$T/private || exit 2
mount_as alice; mount --bind $T/private $T/alice/app/.env || exit 2
if [ "$CONTROL" != 1 ]; then
  kill -9 $PIDS; while [ -e /proc/${PIDS# }/fd/0 ]; do sleep .05; done
  "$FG" --home $C/users/alice mount $T/alice 2>$T/again & p=$!; PIDS="$PIDS $p"; disown
  until grep -qs 'mounted on' $T/again || [ ! -e /proc/$p ]; do sleep .05; done
fi
echo PASSWORD=secret >$T/alice/app/.env
now=$(as bob cat /app/.env) || exit 2; [ "$now" = shared ] || { echo "after a restart of the mount, a colleague reads the private write: $now"; exit 1; }
[ "$CONTROL" = 1 ] && exit 0
echo PASSWORD=secret >$T/alice/app/edited || exit 2
mv $T/alice/app/edited $T/alice/app/.env && { echo "a rename has replaced the shared file"; exit 1; }
rm $C/users/alice/covers && echo meant >$T/alice/app/.env || { echo "the name stays closed to changes"; exit 1; }
