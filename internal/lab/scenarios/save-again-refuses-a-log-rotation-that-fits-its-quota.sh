#!/usr/bin/env bash
# Bob rotates a log that fills 60% of its directory's quota, and a restore cuts that off. The quota is never more than
# 60% full, so "recover --save-again" must repeat it. CONTROL=1: the quota is twice as large.
. "$(dirname "$0")/restored.bash"
as alice mkdir /q && as alice quota set --bytes $((${CONTROL:-0} + 1))MiB /q || exit 2
head -c 600K /dev/urandom | as bob put - /q/log && echo draft | as bob put - /draft || exit 2
node backup
as bob mv /q/log /q/log.1 && echo new | as bob put - /q/log && as bob mv /draft /final || exit 2
restore_and_resume
as bob recover --save-again && [ "$(as bob cat /q/log /final | xargs)" = "new draft" ] && exit 0
as bob ls -l /q; as bob ls /
echo "BUG: changes that fit the quota were not saved again"; exit 1
