#!/usr/bin/env bash
# Three writers save while one node after another gets an empty disk, an old one or a damaged ledger, and is killed as it
# fetches the history. Readers ask about the past all the while, and backups are made. No answer may be wrong, and no
# history may be called lost. ROUNDS, SEED, RETENTION and WARM (as in warm_history) vary the run.
. "$(dirname "$0")/rebuild.bash"
RANDOM=${SEED:-1}; writers="w0 w1 w2"
"$FG" dev up $C --users ada,reader,auditor,${writers// /,} >/dev/null 2>&1 || exit 2
addrs=($(ada node list | grep -oE '127\.[0-9.]+:[0-9]+'))
for w in $writers; do as $w mkdir /$w || exit 2; done
[ -z "$RETENTION" ] || ada retention $RETENTION >/dev/null 2>&1 || exit 2
"$FG" dev down $C; [ ${#addrs[@]} = 3 ] || exit 2
for n in 0 1 2; do ln -s $C/nodes/$n $T/n$n; done
cp $C/genesis $T/genesis
start() { local n; for n; do run $n --listen ${addrs[$n]} --warm-history ${WARM:-5m}; done; }
# The log of a rebuilt cluster does not go back to the first epoch, so an empty node must fetch a state.
start_and_listen 0 1; must_rebuild 0 0 1; start 2; is_left_behind 2; rejoin 2; ready 0 1 2
mkdir $T/archivist; cp -a $T/n0/{key,genesis} $T/archivist # each start of a node rewrites its genesis

wrong() { echo "$*" >>$T/wrong; }
patient() { as $1 --timeout 120s "${@:2}" 2>$T/$1.said; }
expired() { [ -n "$RETENTION" ] && grep -q expired $T/$1.said; }
goes_on() { [ ! -e $T/end ] && [ ! -e $T/wrong ]; }
content() { yes "$1" | head -c $((${1##*-} % 4 ? 100 : 100000)); }
mkdir -p $T/tree/{a,b,c}/{a,b,c}; for d in $T/tree/*/*; do touch $d/{1..5}; done
# Each line of $T/versions is a writer, an epoch or a snapshot, and what the writer's file held then.
write() {
  local w=$1 i at
  for ((i = 0; ; i++)); do
    goes_on || return
    content $w-$i | patient $w put - /$w/file || wrong "$w cannot save: $(cat $T/$w.said)"
    at=$(as $w status --json | sed -n 's/.*"epochs": \([0-9]*\).*/\1/p')
    if [ $w = w0 ] && ((i % 16 == 0)); then at=s$i; ada snapshot add $at >/dev/null || wrong "no snapshot"; fi
    echo $w $at $w-$i >>$T/versions
    case $((i % 4)) in
      0) patient $w put -r $T/tree /$w/tree ;;
      1) patient $w mv /$w/tree/a /$w/tree/b/moved ;;
      2) patient $w rm -r /$w/tree ;;
    esac || wrong "$w fails at step $i: $(cat $T/$w.said)"
  done
}
read_version() {
  patient reader cat --at $2 /$1/file >$T/read || { [[ $2 != s* ]] && expired reader; return; }
  content $3 | cmp - $T/read
}
read_past() {
  while goes_on; do
    for line in "$(shuf -n 1 $T/versions)" "$(tail -n 40 $T/versions | shuf -n 1)" "$(grep ' s' $T/versions | shuf -n 1)"; do
      read_version $line || wrong "version $line: $(cat $T/reader.said)"
    done
  done
}
audit() {
  while goes_on; do
    patient auditor audit >/dev/null && patient auditor log /w1/file >/dev/null || wrong "audit or log: $(cat $T/auditor.said)"
    "$FG" node backup $T/archivist $T/backup >$T/backup.said 2>&1 || wrong "backup: $(cat $T/backup.said)"
  done
}
damage() {
  local table=$(ls -S $T/n$1/data/ledger/*.sst | head -n 1)
  head -c 64 /dev/zero | dd of=$table bs=1 seek=$((RANDOM * 32768 % $(stat -c %s $table))) conv=notrunc status=none
}
all_is_right() {
  [ ! -e $T/wrong ] || bug "$(cat $T/wrong)"
  ! grep '"no node has given a part.*all_answered=true' $T/log? || bug "a node takes history for lost"
}

for w in $writers; do write $w & working="$working $!"; done
await "all have saved" sh -c "grep -qs w0 $T/versions && grep -q w1 $T/versions"
read_past & working="$working $!"
audit & working="$working $!"
PIDS="$PIDS $working"
for ((round = 0; round < ${ROUNDS:-6}; round++)); do
  n=$((round % 3)); crash $n
  # Damage can go unnoticed for long. If two nodes had it, an empty third could rightly lose history.
  if ((round < 3)); then cp -a $T/n$n/data $T/old$n; fault=0; else fault=$((RANDOM % (n == 0 ? 3 : 2))); fi
  echo "round $round: node $n, fault $fault"
  case $fault in
    0) empty $n ;;
    1) empty $n; cp -a $T/old$n/. $T/n$n/data ;;
    2) damage $n ;;
  esac
  for _ in 1 2; do start_and_listen $n; sleep 0.$((RANDOM % 10))$((RANDOM % 10)); crash $n; done
  start $n; ready 0 1 2; all_is_right
done
touch $T/end; wait $working; all_is_right
while read -r line; do read_version $line || bug "version $line: $(cat $T/reader.said)"; done < <(grep ' s' $T/versions; shuf -n 30 $T/versions)
ada audit >/dev/null && ada check >/dev/null || bug "the audit or the check fails"
echo "ok: $(wc -l <$T/versions) versions"
