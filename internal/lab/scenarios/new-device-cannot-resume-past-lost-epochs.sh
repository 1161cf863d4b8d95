#!/usr/bin/env bash
# The only administrator's laptop is lost, and the restored backup has lost epochs. With the root key and the published invitation,
# a new device must get to a head that it can accept, and must not speak of an alarm. CONTROL=1: no rot.
. "$(dirname "$0")/runbook.bash"
found 0; start 0; ready 0; enrol bob; save precious
export FORKGUARD_ROOT_KEY=$C/users/ada.recovery-key
ada invite >$T/invitation || exit 2
for u in bob ada bob; do echo $u | as $u put - /$u || exit 2; done
"$FG" node backup $T/n0 $T/whole >/dev/null || exit 2
crash 0
loses_epochs() {
  rm -rf $T/backup; cp -a $T/whole $T/backup; empty 0
  [ -n "$CONTROL" ] || printf 'ROT!' | dd of=$T/backup/ledger/$1 conv=notrunc status=none
  "$FG" node restore $T/n0 $T/backup >$T/restored 2>&1 && { [ -n "$CONTROL" ] || grep -q 'epochs [0-9]' $T/restored; }
}
for table in $(cd $T/whole/ledger; ls -S *.sst) none; do [ $table != none ] || exit 2; loses_epochs $table && break; done
start 0; ready 0
as new join --user ada --device new $T/invitation >/dev/null 2>&1 || exit 2
as new root claim --alone
head=$(as new resume) && as new resume --accept-unaudited $head && as new cat /precious | cmp - $T/saved/precious && exit 0
echo "BUG: the new device has taken everybody's office, and can neither work nor resume"; exit 1
