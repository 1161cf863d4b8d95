#!/usr/bin/env bash
# A149; docs/mount.md ("nor are the later ones under that lease ... All other changes are saved"). After a kill, one overtaken
# change in /a keeps a later one in /b, under another lease that nobody touched, from being saved. Cause: the log has no leases,
# so dependents in internal/access/mount/queue.go finds nil equal to nil for every ticket. CONTROL=1: nobody overtakes.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"; . "$(dirname "$0")/killed.bash"
sync $A; [ -e $B/b/copy ] && exit 0
cat $C/users/alice/unsaved/*/changes.txt
echo "/b/copy was not saved, though only /a/contested was overtaken"; exit 1
