#!/usr/bin/env bash
# After a kill, an overtaken change in /a must not hold back a later one in /b, under another lease that nobody touched.
# CONTROL=1: nobody overtakes.
. "$(dirname "$0")/lib.bash"; . "$(dirname "$0")/killed.bash"
sync $A; [ -e $B/b/copy ] && exit 0
cat $C/users/alice/unsaved/*/changes.txt
echo "/b/copy was not saved, though only /a/contested was overtaken"; exit 1
