# Sourced, in place of runbook.bash, by the scripts that go on from what freeze.bash has written.
. "$(dirname "$0")/runbook.bash"

thaw() {
  tar -xf "$(dirname "$0")/../frozen/testdata/cluster-$1.tar.xz" --no-same-owner -C $T || exit 2
  sed -i -E "/^disks/ s,\"[^\"]*/disks/,\"$T/disks/,g" $T/n?/node.toml
}
# The home remembers where its root key was when it was frozen.
export FORKGUARD_ROOT_KEY=$C/users/ada.root-key
# holds USER PATH TEXT [FLAG...]
holds() { [ "$(as $1 cat $2 "${@:4}")" = "$3" ] || bug "$1 does not read \"$3\" from $2"; }
fingerprint() { grep -oE '[0-9a-f]{4}(-[0-9a-f]{4})+' $1 | head -n 1; }

# all_that_was_frozen_is_there reads every file, version, attribute and rule that the backup has too.
all_that_was_frozen_is_there() {
  ada get -r / $T/fetched || bug "the tree cannot be fetched"
  (cd $T/fetched && sha256sum --quiet -c $T/sums) || bug "files differ"
  [ "$(ada log /plan)" = "$(cat $T/log)" ] || bug "the versions of /plan differ"
  holds carol /plan first --at start
  holds bob /private/old "under the first key"
  holds carol /protected/key "release 1" --at start
  ! as carol cat /private/new || bug "a private directory is open to all"
  ! echo forged | as carol put - /protected/key || bug "a reader can write in a protected directory"
  ! as eve --timeout 5s ls / || bug "a revoked device works again"

  mount_as carol
  local tree=$T/carol/tree
  [ "$(stat -c '%h %a %Y' $tree/deep/two)" = "2 751 1500000000" ] || bug "a hard link has lost its attributes"
  [ $tree/one -ef $tree/symlink ] || bug "the links no longer lead to one file"
  [ -d $tree/empty ] || bug "an empty directory is gone"
  python3 -c 'import os, sys; assert os.getxattr(sys.argv[1], "user.colour") == b"blue"' $tree/one || bug "an extended attribute is gone"
}

# work_goes_on saves in each kind of directory, enrols with the old request and invitation, and audits.
work_goes_on() {
  save new
  echo changed >$T/carol/tree/one || bug "a linked file cannot be changed"
  holds bob /tree/deep/two changed
  echo "release 3" | as bob put - /protected/key || bug "nothing can be saved in the protected directory"
  holds carol /protected/key "release 3"
  echo newest | as bob put - /private/new || bug "nothing can be saved in the private directory"
  holds ada /private/new newest

  ada approve --fingerprint $(fingerprint $T/joining) $T/request || bug "an old request is refused"
  holds dan /plan third
  as fay join --user fay "$(cat $T/invitation)" >$T/request 2>$T/joining || bug "an old invitation is refused"
  ada approve --fingerprint $(fingerprint $T/joining) $T/request || bug "a newcomer cannot be enrolled"
  holds fay /plan third

  as bob note | as carol compare - || bug "two honest notes are not consistent"
  all_is_there
  as bob audit || bug "the audit fails"
}

# job TOKEN HOME COMMAND...
job() { FORKGUARD_TOKEN=$(cat $T/$1) as "${@:2}"; }
# tokens_work: in the old job's folder, and in an empty one. No token lasts for over a year, and then it must say so.
tokens_work() {
  ! job revoked other --timeout 5s ls /out || bug "a revoked token works again"
  if [ $(date +%s) -gt $(cat $T/expiry) ]; then
    job token job ls /out 2>&1 | grep -Eq 'result|expired' || bug "an old token is not understood"
    return
  fi
  echo $1 | job token job put - /out/$1 || bug "the old job cannot save"
  [ "$(job token $1 cat /out/result /out/$1 | xargs)" = "built $1" ] || bug "a new job cannot read"
  [ "$(job reader $1 cat /out/$1)" = $1 ] || bug "a countersigned job cannot read"
  ! echo forged | job reader $1 put - /out/$1 || bug "a read-only token can write"
}

# cluster_goes_on is for the archives from 2f4f95cf on, once their nodes are ready.
cluster_goes_on() {
  as bob compare $T/note || bug "an old note is not consistent"
  as bob stat /pending >/dev/null || bug "the pending update is lost"
  holds carol /late "after the backup"

  [ "$(as gil ls /deferred | xargs)" = "dir log" ] || bug "the deferred changes are not saved"
  holds carol /deferred/dir/moved one
  holds carol /deferred/log two
  [ ! -e $C/users/gil/unsaved ] || bug "a deferred change was set aside"

  holds gil /out/result built
  ! as carol cat /out/result || bug "a group's directory is open to all"
  ! head -c 2M /dev/urandom | as gil put - /out/large || bug "the quota is gone"
  as ada cat /leak --at "$(as ada log /leak | awk '$5 == "write" { print $1 }')" 2>&1 | grep -q purged || bug "a purge is forgotten"

  all_that_was_frozen_is_there
  mount_as gil # With carol's mount, that makes two users who countersign.
  tokens_work before
  work_goes_on
  tokens_work after # Enrolling has brought in the newest rules.
  "$FG" node backup $T/n0 $T/backup || bug "the old backup cannot be brought up to date"
}

# backup_is_restored is for the archives from 2f4f95cf on.
backup_is_restored() {
  local n user
  for n in 0 1 2; do
    empty $n
    "$FG" node restore $T/n$n $T/backup || bug "node $n cannot be restored"
  done
  start 0 1 2
  ready 0 1 2

  ada ls /
  [ $? = 4 ] || bug "the administrator misses her last save, and raises no alarm"
  as bob ls /
  [ $? = 4 ] || bug "bob has seen that save, and raises no alarm"
  ada resume "$(ada resume)" || bug "the administrator cannot resume"
  for user in ada bob; do as $user recover --save-again || bug "$user cannot recover"; done
  holds carol /late "after the backup"
  all_that_was_frozen_is_there
  work_goes_on
}
