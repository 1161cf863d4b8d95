#!/usr/bin/env bash
# Freezes all that a release writes, by its commands alone. As root:
#
#   internal/lab/scenarios/freeze.bash PATH-OF-forkguard internal/lab/frozen/testdata/cluster-COMMIT.tar.xz
#
# The scenarios whose names begin with "frozen-" go on from such an archive. It holds:
#
#   n0, n1, n2     the nodes' folders. Node 2 was added later, and node 1 was killed
#   backup         of all but the last save and the pending update
#   c/users        ada administers; bob has a pending update; carol is idle; eve is revoked; dan has only asked to join
#   genesis; note, which is carol's; invitation; request and joining, which dan was shown
#   sums, log      the SHA-256 of every file, and the versions of /plan
#
# From 2f4f95cf on, it also has a group, a quota, a build cache, a purged file, and:
#
#   c/users/gil    who has deferred changes in the log of a --writeback mount that was killed
#   c/users/job    the folder of a job that has saved under the token
#   token          unattended, for /out. reader is a countersigned, read-only one, and revoked has been revoked
#   expiry         when those end, in seconds since 1970
#
# From 250a4590 on, it also has:
#
#   disks          two further disks of node 0, and one of node 2
#   folder         which carol syncs with /synced. Since her last sync she has edited "mine" and deleted "dropped", and ada has edited "theirs"
. "$(dirname "$0")/runbook.bash"
archive=$(realpath "${2:?usage: $0 PATH-OF-forkguard ARCHIVE}")
set -e

# enrol USER: a new user, with one device.
enrol() {
  as $1 join --user $1 --device laptop "$(ada invite)" >$T/request 2>$T/joining
  ada approve --fingerprint "$(grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $T/joining | head -n 1)" $T/request
}

# give_disks N NAME...
give_disks() {
  local n=$1 name; shift
  for name; do mkdir -p $T/disks/$name && "$FG" node init-disk $T/n$n $T/disks/$name; done
  sed -i "1i disks = [$(printf "\"$T/disks/%s\"," "$@")]" $T/n$n/node.toml
}

found 0 1
give_disks 0 a b
start 0 1
ready 0 1
for user in bob carol eve gil; do enrol $user; done

ada mkdir /private
ada mkdir /protected
ada rule set /private --readers bob,eve
ada rule set /protected --readers bob,carol --writers ada,bob --protected
echo "under the first key" | as eve put - /private/old
echo "release 1" | ada put - /protected/key
echo first | ada put - /plan

ada group add builders bob gil
ada mkdir /out
ada mkdir /deferred
ada rule set /out --readers @builders --writers @builders
ada quota set --bytes 1MB /out
ada cache create /cache --writers @builders
echo leaked | ada put - /leak
ada rm /leak
ada purge --yes /leak

mount_as bob
mkdir -p $T/bob/tree/{empty,deep/er}
head -c 1700K /dev/urandom >$T/bob/tree/large
for i in $(seq 50); do echo "small $i" >"$T/bob/tree/deep/er/naïve $i"; done
: >$T/bob/tree/nothing
printf start >$T/bob/tree/sparse
printf end | dd of=$T/bob/tree/sparse bs=1M seek=2 conv=notrunc status=none
echo linked >$T/bob/tree/one
ln $T/bob/tree/one $T/bob/tree/deep/two
ln -s deep/two $T/bob/tree/symlink
chmod 751 $T/bob/tree/one
touch -d @1500000000 $T/bob/tree/one
python3 -c 'import os, sys; os.setxattr(sys.argv[1], "user.colour", b"blue")' $T/bob/tree/one
ada snapshot add start

add 2
give_disks 2 c
start 2
ready 2
ada revoke eve
echo second | as carol put - /plan
ada resume "$(ada resume)"
echo third | ada put - /plan
echo "under a later key" | as bob put - /private/new
echo "release 2" | as bob put - /protected/key

# A resume ends all tokens, so these come after it.
echo $(($(date +%s) + 364 * 86400)) >$T/expiry
KEYED=1
as bob token create --ttl 365d --unattended --name frozen /out >$T/token
as bob token create --ttl 365d --countersigned --read-only /out >$T/reader
as gil token create --ttl 365d --unattended /out >$T/revoked
as gil token revoke "$(as gil token list --user gil --json | grep -oP '"id": *"\K[^"]+')"
echo built | FORKGUARD_TOKEN=$(cat $T/token) as job put - /out/result

mkdir -p $T/folder/dir
for name in mine theirs dropped dir/same; do echo synced >$T/folder/$name; done
as carol sync $T/folder /synced
echo edited >$T/folder/mine
rm $T/folder/dropped
echo edited | ada put - /synced/theirs

as carol cat /plan
as carol note >$T/note
ada invite >$T/invitation
as dan join --user dan --device laptop "$(cat $T/invitation)" >$T/request 2>$T/joining
(cd $T/bob && find . -type f -print0 | sort -z | xargs -0 sha256sum) >$T/sums
ada log /plan >$T/log
"$FG" node backup $T/n0 $T/backup

echo "after the backup" | ada put - /late
catch_up 2 0 1
as bob stat /late
# The mount gets its lease once nobody else has written there for two seconds.
mount_as gil --writeback
for i in $(seq 10); do echo $i >$T/gil/deferred/warm && sleep .1; done
sync $T/gil/deferred
kill -STOP ${PID[0]} ${PID[1]} ${PID[2]}
timeout 5 sh -c 'cd $0 && mkdir dir && echo one >dir/first && echo two >>log && mv dir/first dir/moved && rm warm' $T/gil/deferred
as bob --timeout 2s mkdir /pending 2>$T/pending || true
cat $T/pending
grep -q 'may still' $T/pending
for pid in $PIDS; do [[ " ${PID[*]} " == *" $pid "* ]] || kill -9 $pid; done
# The nodes die with the update unread in their sockets, so it stays in the journal alone.
crash 0 1 2 || true
start 0 1 2
ready 0 1 2
crash 1 || true
stop 0 2

rm -rf $C/users/*/cache
XZ_OPT=--lzma2=dict=256MiB tar -cJSf "$archive" --owner=0 --group=0 -C $T n0 n1 n2 disks folder backup c/users genesis note invitation request joining sums log token reader revoked expiry
