#!/usr/bin/env bash
# After a purge, old versions fail clearly, and audits, counts, backups and a restore go on without them.
. "$(dirname "$0")/lib.bash"
bug() { echo "BUG: $*"; exit 1; }
fails() { local words=$1; shift; "$@" >$T/out 2>&1; [ $? = 1 ] && grep -qF -- "$words" $T/out || bug "$* says: $(cat $T/out)"; }
node() { "$FG" node $1 --genesis $C/genesis $C/nodes/0 $T/backup; }
packed() { cat $1/blocks/*.pack1 | wc -c; }
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
# The leak is too small a part of its pack for ordinary compaction to take it.
head -c 60000 /dev/urandom >$T/other; head -c 5000 /dev/urandom >$T/small; head -c 6M /dev/urandom >$T/large
as bob put $T/other /d/other && as bob put $T/large /d/leak && as alice snapshot add large >/dev/null || exit 2
as bob put $T/small /d/leak && as alice snapshot add small >/dev/null && node backup >/dev/null 2>&1 || exit 2

fails "present files hold some of the versions: /d/leak" as alice purge --yes /d/leak
as bob rm /d/leak || exit 2
fails "give --yes" as alice purge /d/leak
fails "only an administrator" as bob purge --yes /d/leak
fails "no file with contents" as alice purge --yes /d
as carol cat --at small /d/leak | cmp - $T/small || bug "a refused purge has had an effect"
as alice purge --yes --json /d/leak | grep -q '"size":6291456.*"size":5000' || bug "the purge does not list both versions"
for snapshot in small large; do fails "an administrator has purged these contents" as carol cat --at $snapshot /d/leak; done
fails "purged" as carol get -r --at large /d $T/fetched
cmp $T/fetched/other $T/other || bug "a purged file keeps others from being fetched"
[ "$(as carol log /d/leak | wc -l)" = 3 ] && as carol audit || bug "the history has suffered"
as alice cluster lost || bug "purged blocks count as lost"
as carol check --at large / || bug "a purged file counts as damaged"

node backup >$T/out 2>&1 && ! grep -qi warning $T/out || bug "the backup says: $(cat $T/out)"
(($(packed $T/backup) < 61000)) || bug "the backup still has $(packed $T/backup) bytes"
"$FG" dev down $C >/dev/null 2>&1; rm -rf $C/nodes/0/data
node restore >$T/out 2>&1 && ! grep -qi warning $T/out || bug "the restore says: $(cat $T/out)"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
fails "purged" as bob cat --at small /d/leak
as carol check / || bug "the restored cluster lacks a file"

# The second put sends no block, so both files have one root.
head -c 300K /dev/urandom >$T/release
as bob put $T/release /release && as alice snapshot add v1 >/dev/null && as bob put $T/release /copy && as bob rm /release /copy || exit 2
fails "would lose them from their history: /release;" as alice purge --yes /copy
as alice purge --yes --keep-shared /copy && as carol cat --at v1 /release | cmp - $T/release || bug "a purge has harmed another file's snapshot"
as alice purge --yes --erase-shared /copy >/dev/null || exit 2
fails "purged" as carol cat --at v1 /release
