#!/usr/bin/env bash
# Three nodes' folders, the homes, the tokens and a write-back log, as 2f4f95cf left them, open whole and go on.
. "$(dirname "$0")/frozen.bash"
thaw 2f4f95cf
start 0 1 2
ready 0 1 2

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

all_that_was_frozen_is_there
mount_as gil # With carol's mount, that makes two users who countersign.
tokens_work before
work_goes_on
tokens_work after # Enrolling has brought in the newest rules.
"$FG" node backup $T/n0 $T/backup || bug "the old backup cannot be brought up to date"

# A replaced disk is refilled from the old ones.
stop 0
empty 0
start 0
ready 0
all_is_there
