#!/usr/bin/env bash
# Bob makes a file 0600 and then puts a secret there. He also renames a 0700 directory, and rewrites a 0600 file in it. A restore
# cuts that off, and Alice saves both files first. What is saved again must be as private. CONTROL=1: Alice saves nothing.
. "$(dirname "$0")/restored.bash"
mount_as bob
echo old >$T/bob/env && mkdir -m 700 $T/bob/keys && (umask 77; echo old >$T/bob/keys/id) || exit 2
node backup
chmod 600 $T/bob/env && mv $T/bob/keys $T/bob/ssh && umount $T/bob || exit 2
for f in /env /ssh/id; do echo secret | as bob put - $f && as bob ls -l $f | grep -q '^-rw-------' || exit 2; done
restore_and_resume
[ -n "$CONTROL" ] || for f in /env /keys/id; do echo theirs | as alice put - $f || exit 2; done
as bob recover --save-again
as bob get -r / $T/got >/dev/null || exit 2
open=$(find $T/got -type f -perm /o=r -exec grep -l secret {} +)
[ -z "$open" ] || { echo "BUG: everybody may read" $open; exit 1; }
