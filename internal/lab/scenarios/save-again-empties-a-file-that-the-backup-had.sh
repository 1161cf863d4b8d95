#!/usr/bin/env bash
# After the backup, Bob rewrites a file of 1 MB on a plain mount with "command >file". That is two saves: the shell's cut, and the
# contents. After a restore the file has its good old version. "recover --save-again" then repeats the cut, cannot repeat the
# contents, and leaves everybody an empty file. It says only that the write was NOT saved again. Breaks B64 (nobody's work is
# destroyed), though "log" has the old version until it expires. Cause: SaveAgain (client/cutoff.go) repeats each write without
# looking whether a later one of that path is beyond reach. CONTROL=1: the file is rewritten by "put", in one save.
# Open bug: expected to fail.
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
