#!/usr/bin/env bash
# B64. After the backup, Bob rewrites a file of 1 MB on a mount with "command >file", which is two saves. After a restore its new
# contents cannot be had, so "recover --save-again" must not repeat the truncation. CONTROL=1: "put" rewrites it, in one save.
. "$(dirname "$0")/restored.bash"
head -c 1M /dev/urandom | as carol put - /report || exit 2
node backup
if [ -n "$CONTROL" ]; then
  head -c 1M /dev/urandom | as bob put - /report || exit 2
else
  mount_as bob
  head -c 1M /dev/urandom >$T/bob/report && umount $T/bob || exit 2
  while kill -0 ${PIDS##* } 2>/dev/null; do sleep .1; done
fi
restore_and_resume
[ $(as alice cat /report | wc -c) = 1048576 ] || exit 2
as bob recover --save-again
size=$(as alice cat /report | wc -c)
[ $size = 1048576 ] && { echo "the file has a whole version"; exit 0; }
echo "the restore brought back /report with 1 MB, and recover --save-again left it with $size bytes; / holds: $(as alice ls / | xargs)"; exit 1
