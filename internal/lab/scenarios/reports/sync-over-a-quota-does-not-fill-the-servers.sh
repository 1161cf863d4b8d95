#!/usr/bin/env bash
# A quota is to bound what a folder takes on the servers, and a file that is refused is only to be named (docs/space.md,
# docs/sync.md). With 6 MB of small files over the quota, an idle "sync --watch" sends several times that at every run, without
# end, and the node stores it. docs/known-issues.md allows this of a user who keeps uploading; here nobody does anything.
# Cause: small files travel in their update, and a refused batch is halved and sent again, down to single files
# (internal/access/synced/send.go:152). Each run encrypts them anew (send.go:114), and none remembers a refusal.
# CONTROL=1: the quota has room.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
up
limit=1MiB; control && limit=1GiB
mkdir folder && as bob sync folder /team && as alice quota set --bytes $limit /team >/dev/null || broken "no quota"
for i in $(seq 200); do head -c 30K /dev/urandom >folder/photo$i; done
"$FG" --home $C/users/bob sync --watch folder /team 2>watch.log & started
within 60 grep -q 'in step\|still trying' watch.log || broken "the first run did not end"
carried() { awk '$1 == "lo:" { print int($2 / 1e6) }' /proc/net/dev; }
stored() { du -sm --exclude=users $C 2>/dev/null | cut -f1; }
link=$(carried) disk=$(stored)
for _ in $(seq 90); do sleep 1; [ $(($(carried) - link)) -lt 200 ] || break; done
gone $JOB && broken "the sync has ended: $(tail -n 1 watch.log)"
link=$(($(carried) - link)) disk=$(($(stored) - disk))
[ $link -le 30 ] || bug "an idle folder of 6 MB over its quota sent another $link MB within 90 s, and the node's disk grew by $disk MB"
fine "$link MB more were sent"
