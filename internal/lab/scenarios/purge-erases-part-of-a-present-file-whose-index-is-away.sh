#!/usr/bin/env bash
# A present file has a removed file's version as its first block. While the pack with its index is moved aside, `purge --yes`
# of the removed file must not erase that block. B70. CONTROL=1: the pack stays.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2; }
down() { "$FG" dev down $C >/dev/null 2>&1 || exit 2; }
up
yes secret | head -c 4M >$T/f; as bob put $T/f /leak || exit 2
head -c 2M /dev/urandom >>$T/f; as bob put $T/f /present && as bob rm /leak || exit 2
# A first purge cuts the Raft log, which may have a copy of the index, as time would.
echo x | as bob put - /x && as bob rm /x && as alice purge --yes /x >/dev/null || exit 2
until grep -q 'erased purged' $C/nodes/0/log; do [ $SECONDS -lt 60 ] || exit 2; sleep .3; done
down; mkdir $T/aside
[ -n "$CONTROL" ] || mv $(find $C/nodes/0/data/blocks -name '*.pack1' -size -64k) $T/aside || exit 2
up; as alice purge --yes /leak; code=$?; sleep 5
down; [ -n "$CONTROL" ] || mv -n $T/aside/* $C/nodes/0/data/blocks || exit 2
up
as carol cat /present 2>$T/err | cmp -s - $T/f && exit 0
grep -q purged $T/err || { cat $T/err; exit 2; }
echo "BUG: purge exited $code, and has destroyed a present file: $(grep purged $T/err)"; exit 1
