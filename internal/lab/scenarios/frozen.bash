# Sourced, in place of runbook.bash, by the scripts that go on from what freeze.bash has written.
. "$(dirname "$0")/runbook.bash"

thaw() { tar -xf "$(dirname "$0")/../frozen/testdata/cluster-$1.tar.xz" --no-same-owner -C $T || exit 2; }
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
