#!/usr/bin/env bash
# Bob moves a directory that fills 60% of a quota out to an archive, and starts it anew. A restore cuts that off. The quota
# is never more than 60% full, so "recover --save-again" must repeat it. CONTROL=1: the quota is twice as large.
. "$(dirname "$0")/restored.bash"
as alice mkdir -p /q/logs && as alice quota set --bytes $((${CONTROL:-0} + 1))00KiB /q || exit 2
head -c 60K /dev/urandom >$T/new
head -c 60K /dev/urandom | as bob put - /q/logs/log && echo draft | as bob put - /draft || exit 2
node backup
as bob mv /q/logs /archive && as bob mkdir /q/logs && as bob put $T/new /q/logs/log && as bob mv /draft /final || exit 2
restore_and_resume
as bob recover --save-again && as bob cat /q/logs/log | cmp - $T/new && [ "$(as bob cat /final)" = draft ] && exit 0
as alice quota list
echo "BUG: changes that fit the quota were not saved again"; exit 1
