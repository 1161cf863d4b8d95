#!/usr/bin/env bash
# Bob moves a directory aside, and moves its successor in from outside the quota. A restore cuts that off, and the quota
# then has no room for both. "recover --save-again" must not leave the name empty. CONTROL=1: the quota is twice as large.
. "$(dirname "$0")/restored.bash"
as alice mkdir -p /q/site && as alice mkdir /stage || exit 2
for dir in /q/site /stage; do head -c 60K /dev/urandom | as bob put - $dir/page || exit 2; done
node backup
as bob mv /q/site /q/site.old && as bob mv /stage /q/site || exit 2
restore_and_resume
as alice quota set --bytes $((${CONTROL:-0} + 1))00KiB /q || exit 2
as bob recover --save-again
as bob stat /q/site/page >/dev/null && exit 0
as bob ls /q
echo "BUG: both histories had /q/site/page, and it is gone"; exit 1
