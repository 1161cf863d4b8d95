#!/bin/bash
# A --writeback mount's deferred copy is refused. Like "put --delete", a sync on that home must not remove the original.
. "$(dirname "$0")/two.bash"
head -c 200K /dev/urandom >$T/f
as alice mkdir /q && as alice quota set --bytes 100KB /q && as alice put $T/f /old/f && as alice sync $T/folder /old || exit 2
mount_as alice --writeback
for _ in $(seq 90); do echo x >$T/alice/q/warm; sleep .04; done # so that it has a lease
mv $T/folder/f $T/alice/q/f || exit 0
as alice sync $T/folder /old
for name in /old/f /q/f; do as bob cat $name 2>/dev/null | cmp -s - $T/f && exit 0; done
echo "mv and sync both succeeded, and neither the original nor its copy is in the tree"; exit 1
