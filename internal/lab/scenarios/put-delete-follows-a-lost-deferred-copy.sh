#!/bin/bash
# A150. A --writeback mount's deferred copy is refused. "put -r --delete" on that home must not remove the original.
# CONTROL=1 tries "rm".
. "$(dirname "$0")/two.bash"
head -c 200K /dev/urandom >$T/f; mkdir $T/empty
as alice mkdir /q && as alice quota set --bytes 100KB /q && as alice put $T/f /old/f || exit 2
mount_as alice --writeback
for _ in $(seq 90); do echo x >$T/alice/q/warm; sleep .04; done # so that it has a lease
cp $T/alice/old/f $T/alice/q/f || exit 0
if [ "$CONTROL" = 1 ]; then as alice rm /old/f; else as alice put -r --delete $T/empty /old; fi 2>/dev/null
for name in /old/f /q/f; do as bob cat $name 2>/dev/null | cmp -s - $T/f && exit 0; done
echo "cp and put --delete both succeeded, and neither the original nor its copy is in the tree"; exit 1
