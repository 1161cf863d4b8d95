#!/usr/bin/env bash
# A killed --writeback mount's changes are overtaken. On the next mount, "copy, sync, delete" must not delete the only shared copy.
# CONTROL=1: nobody overtakes.
. "$(dirname "$0")/lib.bash"; . "$(dirname "$0")/killed.bash"
sync $A/a $A/b $A && rm $A/src/work
grep -o 'writeback failed.*' $T/alice.log | cut -c1-300
[ -e $B/b/copy ] || [ -e $B/src/work ] && exit 0
echo "the copy was not saved, but sync and rm succeeded: neither file is in the file system"; exit 1
