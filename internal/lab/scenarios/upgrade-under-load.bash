#!/usr/bin/env bash
# Follows docs/upgrading.md from 2f4f95cf while mounts, commands and a job save, and checks every confirmed save, the
# past, the backups, and forks from before the upgrade. It needs the old program, which CI does not have. As root:
#
#   internal/lab/scenarios/upgrade-under-load.bash NEW-PROGRAM OLD-PROGRAM [stop|crash] [NODES, at least 3] [WARM-HISTORY]
. "$(dirname "$0")/runbook.bash"
new=$FG old=$(realpath "${2:?give the old program}") halt=${3:-stop} nodes=$(seq 0 $((${4:-3} - 1))) warm=${5:-1s}
writer="python3 $(realpath "$(dirname "$0")")/writer.py"
# Each writer's name, and its directory.
declare -A DIR=([bob]=/open/bob [private]=/private/bob [carol]=/open/carol [dave]=/open/dave [release]=/release/dave [job]=/out/job)
declare -A WRITER SERVICE

step() { echo "$SECONDS s: $*"; }
must() { "$@" >$T/out 2>&1 || { cat $T/out; bug "this fails: $*"; }; }
alarms() { "$@" >$T/out 2>&1; [ $? = 4 ] || { cat $T/out; bug "no alarm: $*"; }; }
up() { for n in $nodes; do run $n --warm-history $warm; done; ready $nodes; }
job() { FORKGUARD_TOKEN=$token "$FG" --home $T/job "$@"; }
serve() { local u=$1; shift; "$FG" --home $C/users/$u "$@" 2>>$T/$u.log & SERVICE[$u]=$!; PIDS="$PIDS $!"; }
is_mounted() { [ -d $T/$1/open ]; }
start_services() {
  serve watch1 listen 127.0.0.1:7071; serve watch2 listen 127.0.0.1:7072
  serve bob mount $T/bob; serve carol mount --writeback --stale 1s $T/carol
  await "bob mounts" is_mounted bob; await "carol mounts" is_mounted carol
}
kill_services() { kill -9 ${SERVICE[@]}; wait ${SERVICE[@]}; umount -l $T/bob $T/carol; } 2>/dev/null
write() { local w=$1; shift; rm -f $T/record-$w.stop; $writer write $T/record-$w "$@" 2>>$T/errors & WRITER[$w]=$!; PIDS="$PIDS $!"; }
start_writers() {
  write bob $T/bob/open/bob; write private $T/bob/private/bob; write carol $T/carol/open/carol
  for w in dave release; do write $w ${DIR[$w]} "$FG" --home $C/users/dave --timeout 10s; done
  FORKGUARD_TOKEN=$token write job /out/job "$FG" --home $T/job --timeout 10s
}
stop_writers() {
  for w in ${!DIR[@]}; do touch $T/record-$w.stop; done
  for w in ${!DIR[@]}; do wait ${WRITER[$w]} || { tail $T/errors; bug "$w got a wrong answer"; }; done
}
saves() { cat $T/record-$1 2>/dev/null | grep -c ^saved; }
has_saved() { [ $(saves $1) -ge $2 ] || { kill -0 ${WRITER[$1]} || { tail $T/errors; bug "$1 got a wrong answer"; }; false; }; }
work() { for w in ${!DIR[@]}; do await "$w saves" has_saved $w $(($(saves $w) + $1)); done; }
fetch() { rm -rf $T/$1 $C/users/ada/cache; must ada get -r "${@:2}" / $T/$1; }
check_saves() {
  fetch present
  for w in ${!DIR[@]}; do must $writer check $T/record-$w $T/present${DIR[$w]}; done
  (cd $T/present/late && cat $(cat $T/late) | cmp - $T/late && grep -vx $(wc -l <$T/late) log | cmp - $T/late) || bug "a deferred change is lost"
  ! ls $C/users/*/unsaved/* 2>/dev/null || bug "changes were not saved"
}
check_past() {
  fetch again --at early; must diff -r $T/early $T/again
  fetch again --at $epoch; must diff -r $T/middle $T/again
  must ada check; must ada audit
}
swap_nodes() { for n in $nodes; do mv $T/n$n $T/swap; mv $T/other$n $T/n$n; mv $T/swap $T/other$n; done; }

step "the old program sets up"
FG=$old
found $nodes; up
for u in bob carol dave erin leaver watch1 watch2 forked{1,2,3} witness{1,2,3,4}; do enrol $u; done
for dir in /private /release /out; do must ada mkdir $dir; done
must ada rule set /private --readers ada,bob,leaver --writers ada,bob
must ada rule set /release --writers ada,dave --protected
must ada rule set /out --readers everyone --writers everyone
for dir in ${DIR[@]}; do must ada mkdir -p $dir; done
must ada quota set --bytes 1GB /open
must ada revoke leaver
KEYED=1; token=$(as dave token create --countersigned /out 2>/dev/null) && lone=$(as dave token create --unattended /out 2>/dev/null) || exit 2

step "the servers fork four devices, and a job"
stop $nodes; for n in $nodes; do cp -a $T/n$n $T/other$n; done; up
for u in forked{1,2,3}; do must as $u mkdir /open/$u; as $u note >$T/note-$u || exit 2; done
FORKGUARD_TOKEN=$lone must "$FG" --home $T/forked-job mkdir /out/forked
stop $nodes; swap_nodes; up
for u in witness{1,2,3,4}; do must as $u mkdir /open/$u; done
alarms as witness1 compare $T/note-forked1

step "the old program works"
must ada listener add watch1 127.0.0.1:7071; must ada listener add watch2 127.0.0.1:7072
mkdir $T/bob $T/carol; MOUNTS="$T/bob $T/carol"
start_services; start_writers; work 8
must ada snapshot add early; fetch early --at early
work 2
epoch=$(ada snapshot add middle) && must ada snapshot remove middle; fetch middle --at $epoch
as bob note >$T/note-bob || exit 2
must "$FG" node backup $T/n0 $T/backup; cp -a $T/backup $T/before
must as erin put $T/note-bob /open/cut-off
work 2

step "the nodes $halt under load, and the mounts are killed"
mkdir $T/carol/late && touch $T/late || exit 2
(cd $T/carol/late && for ((i = 0; ; i++)); do echo $i >$i && echo $i >>log && echo $i >>$T/late || exit; sleep .01; done) 2>/dev/null &
await "carol writes" grep -qx 100 $T/late
freeze_with_log() {
  kill -STOP $1; rm -rf $T/frozen; cp -a $C/users/carol $T/frozen
  "$FG" --home $T/frozen status | grep -q deferred || { kill -CONT $1; false; }
}
await "carol defers changes" freeze_with_log ${SERVICE[carol]}
$halt $nodes; kill_services; stop_writers
must as carol status; grep deferred $T/out || { cat $T/out; exit 2; }

step "the new program works under the old rules"
FG=$new
up; start_services; start_writers; work 3
must as dave compare $T/note-bob
alarms as witness1 ls /
alarms "$FG" evidence $(find $C/users/witness1 -name alarm)
alarms as witness2 compare $T/note-forked2

step "the new rules begin under load"
must ada rekey; must ada revoke leaver; work 5
crash 0; empty 0; run 0 --warm-history $warm; ready 0; work 2
must "$FG" node backup $T/n0 $T/backup
stop_writers; must sync $T/carol; check_saves; check_past
must as dave compare $T/note-bob
! as leaver ls /private 2>/dev/null || bug "the leaver reads again"
! as dave ls /private 2>/dev/null || bug "a private directory is open"
kill_services

step "the forks are caught"
"$FG" --home $T/forked-job/jobs/* note >$T/note-job || bug "the job has no note"
alarms as witness3 compare $T/note-job
alarms as forked1 ls /
as witness4 note >$T/note-witness || bug "no note"
stop $nodes; swap_nodes; up
must as forked3 mkdir /open/upgraded
as forked3 note >$T/note-forked3 || bug "no note"
stop $nodes
alarms as forked3 --timeout 2s compare $T/note-witness
alarms as witness4 --timeout 2s compare $T/note-forked3
swap_nodes

step "the new program restores the old backup"
for n in $nodes; do empty $n; must "$FG" node restore $T/n$n $T/before; done
up
alarms as erin ls /
must ada resume $(ada resume 2>/dev/null)
must as erin recover; must as erin recover --save-again
ada cat /open/cut-off | cmp - $T/note-bob || bug "a save of the old program cannot be repeated"
check_past
step "all holds, with $(cat $T/record-* | grep -c ^saved) confirmed saves"
