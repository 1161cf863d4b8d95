#!/usr/bin/env bash
# Bob renames his file, writes to one of Alice's, which his quota does not count, and saves his own anew. A restore cuts
# that off. It all fitted, so "recover --save-again" must repeat it. CONTROL=1: the quota is twice as large.
. "$(dirname "$0")/restored.bash"
as alice quota set --bytes $((${CONTROL:-0} + 1))00KiB bob && echo small | as alice put - /shared || exit 2
head -c 60K /dev/urandom | as bob put - /log || exit 2
node backup
as bob mv /log /log.1 && head -c 60K /dev/urandom | as bob put - /shared && echo new | as bob put - /log || exit 2
restore_and_resume
as bob recover --save-again && [ "$(as bob cat /log)" = new ] && exit 0
as alice quota list
echo "BUG: changes that fit the quota were not saved again"; exit 1
