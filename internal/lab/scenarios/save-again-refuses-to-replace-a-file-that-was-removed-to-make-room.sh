#!/usr/bin/env bash
# The quota has no room for two versions, so Bob removes a file, saves its successor under a temporary name, and renames that.
# A restore cuts it off. Nobody else has worked, so "recover --save-again" must repeat it. CONTROL=1: the quota is twice as large.
. "$(dirname "$0")/restored.bash"
as alice mkdir /q && as alice quota set --bytes $((64 << ${CONTROL:-0}))KiB /q || exit 2
head -c 40K /dev/urandom | as bob put - /q/data || exit 2
node backup
head -c 40K /dev/urandom >$T/new
as bob rm /q/data && as bob put $T/new /q/data.tmp && as bob mv /q/data.tmp /q/data || exit 2
restore_and_resume
as bob recover --save-again && as bob cat /q/data | cmp - $T/new && exit 0
as bob ls -l /q; echo "BUG: changes that fit the quota were not saved again"; exit 1
