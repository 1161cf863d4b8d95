#!/usr/bin/env bash
# After the backup Carol saves a script of mode 700, and Bob rewrites it on a mount. After a restore Bob recovers first.
# The file must end with his contents and its mode. CONTROL=1: Carol recovers first.
. "$(dirname "$0")/restored.bash"
node backup
echo one >$T/deploy && chmod 700 $T/deploy && as carol put $T/deploy /deploy || exit 2
mount_as bob
echo two >$T/bob/deploy && [ $(stat -c %a $T/bob/deploy) = 700 ] && umount $T/bob || exit 2
while kill -0 ${PIDS##* } 2>/dev/null; do sleep .1; done
restore_and_resume
for user in ${CONTROL:+carol} bob carol; do as $user recover --save-again || exit 2; done
[ "$(as alice cat /deploy)" = two ] || exit 2
as alice ls -l / | tee $T/list
grep -q '^-rwx------ .* deploy$' $T/list || { echo "BUG: every version of /deploy had mode 700"; exit 1; }
