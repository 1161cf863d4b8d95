#!/usr/bin/env bash
# `mount --at` shows a past tree, and with `--stale` reads come from a verified view. In a directory of over 150,000
# entries, every lookup on such a mount fetches and verifies the whole directory again, so `ls -l` or a build there takes days.
# The snapshot drops all its listings whenever they have more entries than that (internal/access/vfs/source/snapshot.go:192),
# and each lookup passes that line on its way down from the root. The first is always too many.
# CONTROL=1 has 145,000 entries instead of 155,000.
# Runs only by name: it saves a very large tree, which takes several cores for minutes.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || broken "no cluster"
files=155000; [ -z "$CONTROL" ] || files=145000
fill alice /objects $files 0
as alice snapshot add release >/dev/null && as bob ls / >/dev/null && as carol ls / >/dev/null || broken "no snapshot"
mount_as bob --stale 5s
mount_as carol --at release
slow=
for user in bob carol; do
  timeout 100 stat $T/$user/objects/file-0 >/dev/null || broken "the first stat fails" # which may list it
  count=$(timeout -s KILL 20 bash -c 'for i in $(seq 200); do [ -f $0/file-$i ] && echo; done' $T/$user/objects | wc -l)
  echo "$user: $count of 200 stats in 20 s"
  [ $count = 200 ] || slow="$slow $count"
done
[ -z "$slow" ] || shows "in a directory of $files files, 20 s are enough for only so many of 200 stats, with --stale and --at:$slow"
fine "200 stats on each mount"
