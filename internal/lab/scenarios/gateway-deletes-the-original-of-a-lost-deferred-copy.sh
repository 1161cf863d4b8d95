#!/bin/bash
# A --writeback mount's deferred copy is refused. Like "rm", a DELETE at a gateway on that home must not remove the original.
# CONTROL=1 tries "rm".
. "$(dirname "$0")/two.bash"
head -c 200K /dev/urandom >$T/f
as alice mkdir /q && as alice quota set --bytes 100KB /q && as alice put $T/f /old/f || exit 2
mount_as alice --writeback
mkfifo $T/url; "$FG" --home $C/users/alice gateway --write /old >$T/url & PIDS="$PIDS $!"; disown
read -r url <$T/url || exit 2
for _ in $(seq 90); do echo x >$T/alice/q/warm; sleep .04; done # so that it has a lease
cp $T/alice/old/f $T/alice/q/f || exit 0
if [ "$CONTROL" = 1 ]; then as alice rm /old/f; else curl -s --noproxy '*' -X DELETE $url/f; fi 2>/dev/null
for name in /old/f /q/f; do as bob cat $name 2>/dev/null | cmp -s - $T/f && exit 0; done
echo "cp and DELETE both succeeded, and neither the original nor its copy is in the tree"; exit 1
