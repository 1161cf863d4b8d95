#!/usr/bin/env bash
# A history with jobs is replayed after a crash, copied to an empty disk, rebuilt and restored. Its token works until the restore.
. "$(dirname "$0")/rebuild.bash"
job() { FORKGUARD_TOKEN=$token FORKGUARD_JOB=nightly "$FG" --timeout 120s --home "${JOB:-$(mktemp -d $T/home.XXXXXX)}" "$@"; }
build() {
  local file; mkdir -p $T/built; head -c 200K /dev/urandom >$T/built/$1
  job put $T/built/$1 /out/$1 && JOB=$T/lasting job mkdir /out/$1.d || bug "a job cannot save $1"
  for file in $T/built/*; do
    job cat /out/${file##*/} | cmp - $file || bug "a job cannot read ${file##*/}, after $1"
    ada log --json /out/${file##*/} | grep -q "job nightly" || bug "the log of ${file##*/} lacks its job, after $1"
  done
}
found 0 1 2; start 0 1 2; ready 0 1 2
ada mkdir /out && ada rule set /out --readers everyone && token=$(ada token create --unattended /out) || exit 2
build first
crash_together 0 1 2; start 0 1 2; ready 0 1 2
build crashed
stop_together 0 1 2; empty 2; start 0 1 2; ready 0 1 2
build emptied
catch_up 2 0 1
stop_together 0 1 2; start_and_listen 1 2; must_rebuild 2 1 2
"$FG" node rejoin $T/n0 || bug "node 0 cannot rejoin"
start 0; ready 0 1 2
build rebuilt

"$FG" node backup $T/n2 $T/backup >/dev/null || bug "the backup fails"
ada token revoke "$(ada token list | cut -d' ' -f1)" || exit 2
crash_together 0 1 2
for n in 0 1 2; do empty $n; "$FG" node restore $T/n$n $T/backup >/dev/null || bug "node $n cannot be restored"; done
start 0 1 2; ready 0 1 2
ada resume $(ada resume) || bug "resume fails"
job ls /out 2>&1 | grep "from before an administrator" || bug "a restore has brought a revoked token back"
JOB=$T/lasting job recover 2>&1 | grep "new token" || bug "a job is not told that it cannot recover"
token=$(ada token create --unattended /out) || bug "no token can be made after the restore"
build restored
ada audit && ada check >/dev/null || bug "audit or check fails"
