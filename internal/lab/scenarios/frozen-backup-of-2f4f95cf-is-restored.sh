#!/usr/bin/env bash
# A backup that 2f4f95cf made restores a cluster, and that release's homes go on from it.
. "$(dirname "$0")/frozen.bash"
thaw 2f4f95cf
for n in 0 1 2; do
  empty $n
  "$FG" node restore $T/n$n $T/backup || bug "node $n cannot be restored"
done
start 0 1 2
ready 0 1 2

ada ls /
[ $? = 4 ] || bug "the administrator misses her last save, and raises no alarm"
as bob ls /
[ $? = 4 ] || bug "bob has seen that save, and raises no alarm"
ada resume "$(ada resume)" || bug "the administrator cannot resume"
for user in ada bob; do as $user recover --save-again || bug "$user cannot recover"; done
holds carol /late "after the backup"
all_that_was_frozen_is_there
work_goes_on
