#!/usr/bin/env bash
# "An old program refuses what a newer one has written to, and changes nothing." An upgraded cluster loses power,
# and the program of 2f4f95cf is started on it once, as by a unit that still names /usr/local/bin/forkguard (docs/upgrading.md, step 3).
# It does refuse. But when the new program is started again, the large files that were saved last are lost on all nodes, and reading them reports tampering.
# CONTROL=1 does not start the old program.
. "$(dirname "$0")/old.bash"
. "$(dirname "$0")/lib.bash"
new=$FG
FG=$OLD; found 0 1 2; start 0 1 2; ready 0 1 2
save before 3M; stop 0 1 2
FG=$new; start 0 1 2; ready 0 1 2
must ada rekey
save after 3M
crash 0 1 2
if [ -z "$CONTROL" ]; then
  for n in 0 1 2; do timeout 20 "$OLD" node run $T/n$n 2>&1 | tail -n 1; [ ${PIPESTATUS[0]} != 124 ] || broken "the old program runs"; done
fi
start 0 1 2; ready 0 1 2
rm -rf $T/users/ada/cache
for file in before after; do
  ada cat /$file 2>$T/error | cmp -s - $T/saved/$file || { ada cluster lost; shows "/$file was confirmed, and is lost: $(head -1 $T/error)"; }
done
fine "both files are there"
