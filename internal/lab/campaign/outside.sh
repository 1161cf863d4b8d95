#!/usr/bin/env bash
# What the campaign does not reach, checked through the command line and real
# mounts alone while nodes are killed, paused, cut off and wiped under load.
#
#   internal/lab/campaign/outside.sh FORKGUARD [SECONDS]
#
# It needs jq, curl and FUSE. Every line of the record says what was sent and got.
set -u
fg=$(realpath "$1") length=${2:-90} dir=$(mktemp -d)
cd "$dir" || exit
trap 'umount -l m1 m2 m4 2>/dev/null; for c in c d e f h; do "$fg" dev down $c 2>/dev/null; done' EXIT

cluster=c
as() { "$fg" --home "$dir/$cluster/users/$1" --timeout 90s "${@:2}"; }
going() { [ ! -e stop ]; }
sum() { sha256sum | cut -c1-16; }
# version N: bytes that depend on N alone, of each size that travels in its own way.
version() { yes "version $1" | cat -n | head -c $(($1 % 7 == 0 ? 2500000 : $1 % 3 == 0 ? 60000 : 100)); }
# expect PROMISE WANT GOT
expect() { echo "$([ "$2" = "$3" ] && echo ok || echo FAILED) $1: want $2, got $3" >>record; }
exits() { "${@:3}" >>output 2>&1; expect "$1" "$2" $?; }

faults() {
  local kinds=(kill pause cut) targets=(leader any) i
  for ((i = 0; SECONDS < length; i++)); do
    exits fault 0 "$fg" dev fault $cluster "${kinds[i % 3]}" "${targets[i % 2]}"
    sleep 2
    exits heal 0 "$fg" dev fault $cluster heal
    sleep $((i % 6 == 5 ? 12 : 1)) # now and then long enough for two rounds of collection
  done
  touch stop
}

# A file that was closed on one mount is whole on the other.
close_to_open() {
  for ((i = 1; ; i++)); do
    going || return
    version $i >"local$1"
    exits close 0 dd if="local$1" of="m$1/new$1" bs=1M status=none
    exits rename 0 mv "m$1/new$1" "m$1/file$1"
    expect close-to-open "$(sum <"local$1")" "$(sum <"m$((3 - $1))/file$1")"
  done
}

one_winner() {
  for ((i = 1; ; i++)); do
    going || return
    expect exclusive 1 "$(for m in m1 m2; do (mkdir $m/lock$i 2>/dev/null && echo won) & done | wc -l)"
    sleep 0.1
  done
}

# A snapshot never changes. Any other old state is right or has expired (exit 1).
past() {
  local epochs=() i old got
  for ((i = 1; ; i++)); do
    going || return
    version $i >localpast
    exits put 0 as alice put localpast /past
    epochs[i]=$(as dave log --json -n 1 /past | jq .epoch)
    expect log "$(sum <localpast)" "$(as dave cat --at "${epochs[i]}" /past | sum)"
    exits snapshot 0 as alice snapshot add s$i
    ((i % 2)) || exits unsnapshot 0 as alice snapshot remove s$i
    old=$((1 + RANDOM % i))
    ((old % 2)) && expect snapshot-read "$(version $old | sum)" "$(as dave cat --at s$old /past | sum)"
    rm -rf c/users/dave/cache
    got=$(as dave cat --at "${epochs[old]}" /past 2>why | sum)
    if grep -q expired why; then
      expect expired 1 $(($(as dave retention | awk '/horizon/ {print $2}') > epochs[old]))
    else
      expect at "$(version $old | sum)" "$got"
    fi
    sleep 0.2
  done
}

# Saves 1, 2, 3... in two files, and notes when both had been saved.
count() {
  for ((i = 1; ; i++)); do
    going || return
    exits put 0 as alice put - /first/n <<<$i
    exits put 0 as alice put - /second/n <<<$i
    echo "${EPOCHREALTIME/./} $i" >>counted
  done
}

# A mount with --stale 2s shows those late, but in order and no later than that.
stale() {
  local last=0 due first second
  while going; do
    due=$(awk -v t=$((${EPOCHREALTIME/./} - 2000000)) '$1 < t {n = $2} END {print n + 0}' counted)
    second=$(cat m4/second/n) first=$(cat m4/first/n)
    expect stale-bound "$second" $((second > due ? second : due))
    expect stale-order "$second" $((second > last ? second : last))
    expect stale-order "$first" $((first > second ? first : second))
    last=$second
    sleep 0.05
  done
}

# diff names just what changed since a snapshot, and restore undoes it.
undo() {
  for ((i = 1; ; i++)); do
    going || return
    version $i >localundo
    exits put 0 as alice put localundo /undo/f
    exits snapshot 0 as alice snapshot add u$i
    exits put 0 as dave put - /undo/f <<<changed
    exits put 0 as dave put - /undo/g <<<added
    expect diff "+ /undo/g M /undo/f" "$(as dave diff --from u$i /undo | LC_ALL=C sort | xargs)"
    exits undo 0 as dave restore --at u$i /undo
    expect undo "f $(sum <localundo)" "$(as alice ls /undo) $(as alice cat /undo/f | sum)"
    exits unsnapshot 0 as alice snapshot remove u$i
  done
}

honest() {
  "$fg" dev up c --nodes 5 --users alice,bob,carol,dave,erin,frank,grace,heidi >/dev/null || exit
  as alice retention 10s
  as alice user admin grace yes
  for job in first second undo; do as alice mkdir /$job; done
  as alice put - /first/n <<<0
  as alice put - /second/n <<<0
  : >counted
  mkdir m1 m2 m4
  as heidi mount --stale 2s m4 2>>output &
  as bob mount m1 2>>output &
  as carol mount m2 2>>output &
  until mountpoint -q m1 && mountpoint -q m2 && mountpoint -q m4; do sleep 0.1; done
  # One device leaves in good order, and one is killed in the midst of reading.
  echo early | as erin put - /early
  mkdir m3
  "$fg" --home c/users/frank mount m3 2>>output &
  local frank=$! jobs=() job user
  until mountpoint -q m3; do sleep 0.1; done
  for job in 'close_to_open 1' 'close_to_open 2' one_winner past count stale undo; do $job & jobs+=($!); done
  # The campaign's own load and checker, here while history expires.
  exits linearizable 0 as grace dev campaign --watch "${length}s" --dir "$dir" &
  jobs+=($!)
  timeout 3 sh -c 'while :; do stat m3/early; done' >/dev/null
  kill -9 $frank
  umount -l m3
  faults
  wait "${jobs[@]}"
  for user in erin frank; do
    expect return early "$(as $user cat /early)"
    exits return 0 as $user put localpast /$user
  done
  for user in bob carol dave erin frank; do as $user note >note && exits notes 0 as alice compare note; done
  exits audit 0 as dave audit
  exits check 0 as alice check
  for job in $(as alice snapshot list | awk 'NR % 5 == 1 {print $NF}'); do exits check 0 as alice check --at "$job"; done
  expect collected yes "$(grep -qs 'collected garbage.* blocks=[1-9]' c/nodes/*/log && echo yes)"
}

# Rules and revocations hold, and the nodes' disks show no name or content.
people() {
  exits fault 0 "$fg" dev fault c kill leader
  exits rule 0 as alice mkdir /private
  exits rule 0 as alice mkdir /docs
  exits rule 0 as alice rule set /private --readers alice,erin --protected
  exits rule 0 as alice rule set /docs --writers alice
  echo telltale-content >secret
  exits rule 0 as erin put secret /private/telltale-name
  exits readers 1 as dave cat /private/telltale-name
  exits writers 1 as dave put secret /docs/f
  exits revoke 0 as alice revoke erin
  exits heal 0 "$fg" dev fault c heal
  exits revoked 1 as erin cat /early
  expect new-keys telltale-content "$(as alice cat /private/telltale-name)"
  expect encrypted "" "$(grep -srlE 'telltale|version [0-9]+$' c/nodes/*/data --exclude='OPTIONS*')"
}

# What survives of a killed --writeback mount is a prefix, with all that was synced.
writeback() {
  "$fg" --home c/users/frank mount --stale 10s --writeback m3 2>>output &
  local mount=$! n
  until mountpoint -q m3; do sleep 0.1; done
  mkdir m3/queue
  for n in {1..50}; do : >m3/queue/$n; done
  exits sync 0 sync m3/queue
  exits fault 0 "$fg" dev fault c pause leader
  timeout 1 bash -c 'for n in {51..99999}; do : >m3/queue/$n; done'
  kill -9 $mount
  umount -l m3
  exits heal 0 "$fg" dev fault c heal
  n=$(as dave ls /queue | sort -n)
  expect prefix "$(seq "$(wc -l <<<"$n")" | sum) 1" "$(sum <<<"$n") $(($(wc -l <<<"$n") >= 50))"
}

# A backup is whole. Going back to it is a rollback, which can be got over.
restore() {
  local n
  exits backup 0 "$fg" node backup c/nodes/0 backup --genesis c/genesis
  exits put 0 as dave put secret /after-backup
  umount m1 m2 m4 && wait
  "$fg" dev down c
  for n in c/nodes/*; do
    rm -rf "$n/data"
    exits restore 0 "$fg" node restore "$n" backup --genesis c/genesis
  done
  exits restore 0 "$fg" dev up c
  exits rollback 4 as dave cat /early
  exits resume 0 as alice resume "$(as alice resume 2>>output)"
  exits recover 0 as dave recover --save-again
  expect saved-again telltale-content "$(as alice cat /after-backup)"
  exits check 0 as alice check
}

# Each fork is found, stops both sides, and is got over with a node down.
forks() {
  local kind head
  cluster=h
  "$fg" dev up h --hostile >/dev/null || exit
  for kind in kill pause cut; do
    exits attack 0 "$fg" dev attack h fork bob
    version 1 >one
    exits put 0 as alice put one /kept-$kind
    exits put 0 as bob put one /cut-$kind
    as alice note >a.note
    as bob note >b.note
    exits forked 4 as bob compare a.note
    exits forked 4 as alice compare b.note
    exits evidence 4 "$fg" evidence h/users/bob/state/alarm
    exits attack 0 "$fg" dev attack h --stop
    exits fault 0 "$fg" dev fault h $kind leader
    exits alarm 4 as bob cat /kept-$kind
    exits unsigned-recovery 4 as bob recover
    head=$(as alice resume 2>>output)
    exits resume 0 as alice resume "$head"
    exits heal 0 "$fg" dev fault h heal
    exits recover 0 as bob recover --save-again
    expect saved-again "$(sum <one)" "$(as carol cat /cut-$kind | sum)"
    expect kept "$(sum <one)" "$(as bob cat /kept-$kind | sum)"
    as bob note >b.note && exits notes 0 as alice compare b.note
  done
}

# One of many threads that fill a directory through both mounts. Each opens, as if to
# create it, what the other mount has just saved. All race for some names too.
fill() {
  local i a name got
  for ((i = 1; ; i++)); do
    going || return
    a=$((1 + ($1 + i) % 2)) name=$1-$i got=
    [ -e "m$((3 - a))/crowd/$name" ] && expect crowd-absent "" "$name"
    tee "m$a/crowd/$name" <<<"$name${padding:i % 2 * 15900}" >/dev/null 2>>output
    expect crowd-close 0 $?
    read -r got _ <>"m$((3 - a))/crowd/$name"
    expect crowd-open "$name" "$got"
    echo "$name" >>made
    ((i % 8)) || if (set -C && : >"m$a/crowd/race$i") 2>/dev/null; then echo race$i >>won; else echo race$i >>lost; fi
  done
}

tree() { (cd "$1" && grep -r '' . | LC_ALL=C sort | sum); }
logged() { as "$1" log --json "${@:2}" /kept/last 2>>output | jq -r '"\(.epoch) \(.version)"'; }
horizon() { as "${1:-dave}" retention | awk '/horizon/ {print $2}'; }

# Changes a few files here and in a local mirror, and notes what each state must hold.
chronicle() {
  local i epoch version
  for ((i = 1; ; i++)); do
    going || return
    echo $i | tee mirror/f$((i % 23)) >mirror/last
    exits put 0 as alice put mirror/last /kept/f$((i % 23))
    rm mirror/f$((i * 7 % 23)) 2>/dev/null && exits rm 0 as alice rm /kept/f$((i * 7 % 23))
    exits put 0 as alice put mirror/last /kept/last
    read -r epoch version < <(logged alice -n 1)
    if ((i % 10 == 1)); then
      sort made >before$i
      exits snapshot 0 as alice snapshot add s$i
      as alice ls --at s$i /crowd | sort >listed$i
      expect snapshot-holds 0 "$(comm -23 before$i listed$i | wc -l)"
    fi
    echo "$i $epoch $(tree mirror) $version" >>states
    sleep 0.2
  done
}

# recall I EPOCH SUM: a state is as it was, or has truly expired. A snapshot never does.
recall() {
  rm -rf old d/users/dave/cache
  if as dave get -r --at "$2" /kept old 2>why; then
    expect old-tree "$3" "$(tree old)"
  else
    expect old-expired "1 1" "$(grep -c expired why) $(($(horizon) > $2))"
  fi
  (($1 % 10 == 1)) || return
  rm -rf old
  exits old-snapshot 0 as dave get -r --at s$1 /kept old
  expect old-snapshot "$3" "$(tree old)"
  expect old-listing "$(sum <listed$1)" "$(as dave ls --at s$1 /crowd | sort | sum)"
}

# The log is the last versions that were written, with all since the horizon. The
# oldest may bear the horizon's epoch in place of its own.
recall_log() {
  local known=$(cut -d' ' -f2,4 states) got
  got=$(logged dave | tac | awk -v last="${known##* }" '$2 <= last')
  expect old-log "$(tail -n "$(grep -c . <<<"$got")" <<<"$known" | cut -d' ' -f2 | sum)" "$(awk 'NF {print $2}' <<<"$got" | sum)"
  expect old-log-whole 0 "$(awk -v since="$(horizon)" '$1 > since' <<<"$known" | grep -cvxFf <(echo "$got"))"
}

remember() {
  while going; do
    [ -s states ] || continue
    recall $(shuf -n 1 states)
    recall $(tail -n 30 states | shuf -n 1)
    recall_log
  done
}

# 160 MB of entries have the Raft log cut, so that a wiped node must be sent a ledger.
ballast() {
  local i
  mkdir links
  for i in {1..1000}; do ln -s "${padding::4000}" links/$i; done
  for i in {1..40}; do exits ballast 0 as alice put -r links /links/$i; done
}

# In the end every disk has been wiped, so all that is read has been handed on.
ruin() {
  local n all
  for n in 0 1 2 3 4; do
    exits fault 0 "$fg" dev fault d kill leader
    sleep 2
    exits heal 0 "$fg" dev fault d heal
    ((n % 2)) && for all in 0 1 2 3 4; do exits fault 0 "$fg" dev fault d kill $all; done
    exits heal 0 "$fg" dev fault d heal
    sleep 3
    ((n == 2)) && ballast
    exits fault 0 "$fg" dev fault d wipe $n
    exits heal 0 "$fg" dev fault d heal
    sleep 15 # for repair, and a round of collection
  done
  touch stop
}

crowd_and_history() {
  local jobs=() job state padding=$(printf '%16000s' .)
  cluster=d
  "$fg" dev up d --nodes 5 --users alice,bob,carol,dave >/dev/null || exit
  as alice retention 20s
  as alice mkdir /crowd && as alice mkdir /kept
  rm stop && mkdir mirror && touch made
  as bob mount m1 2>>output &
  as carol mount m2 2>>output &
  until mountpoint -q m1 && mountpoint -q m2; do sleep 0.1; done
  for job in {1..32}; do fill $job & jobs+=($!); done
  for job in chronicle remember; do $job & jobs+=($!); done
  ruin
  wait "${jobs[@]}"
  umount m1 m2 && wait
  while read -r state; do recall $state; done <states
  recall_log
  expect crowd-winners "$(sort -u won lost | sum)" "$(sort won | sum)"
  exits crowd-kept 0 as dave get -r /crowd all
  expect crowd-kept "$(sort made won | sum)" "$(ls all | sort | sum)"
  expect crowd-kept "$(sed 's/.*/&:& ./' made | sort | sum)" "$(cd all && grep -r '' | tr -s ' ' | sort | sum)"
  exits audit 0 as dave audit
  exits check 0 as alice check
  expect expiring 1 $(($(horizon) > 1))
  expect handed-on 3 "$(grep -l 'restored a snapshot' d/nodes/[234]/log | wc -l)"
}

# send USER PATH BYTES: saves new random bytes. An upload may be refused only if it outlasted a round of collection.
send() {
  local sum code start
  head -c "$3" /dev/urandom >"up-$1"
  sum=$(sum <"up-$1") start=$SECONDS
  echo "put $2 $sum" >>calls
  as "$1" put "up-$1" "$2" 2>"why-$1"
  code=$?
  cat "why-$1" >>warnings
  if ((code == 1 && SECONDS - start >= 10)) && grep -q 'not saved' "why-$1"; then
    echo "unsaved $2 $sum" >>calls
  else
    ((code)) || echo "saved $2 $sum" >>calls
    expect large-put 0 $code
  fi
}

# fetch USER PATH: reads from the servers. A version may expire only if the read outlasted the retention.
fetch() {
  local got start=$SECONDS
  rm -rf "e/users/$1/cache"
  echo "get $2 $1" >>calls
  got=$(as "$1" cat "$2" 2>"why-$1" | sum; exit "${PIPESTATUS[0]}")
  local code=$?
  cat "why-$1" >>warnings
  if ((code == 1 && SECONDS - start >= 20)) && grep -q expired "why-$1"; then
    echo "expired $2 $1" >>calls
  else
    ((code)) || echo "got $2 $1 $got" >>calls
    expect large-get 0 $code
  fi
}

# Each path has one writer, so its versions are in order. A read gives one that had been sent, was
# not refused, and is no older than any that had been saved or read before it began.
judge() {
  awk '$1 == "put" { number[$2, $3] = NR }
    $1 == "get" { due[$3] = latest[$2] }
    $1 == "unsaved" { refused[number[$2, $3]] }
    $1 == "saved" || $1 == "got" { n = number[$2, $NF]; if (n > latest[$2]) latest[$2] = n }
    $1 == "got" { seen[n]; print (n && n >= due[$3] ? "ok" : "FAILED"), "large-version: line " NR ", " $0 }
    END { for (n in refused) print (n in seen ? "FAILED" : "ok"), "large-unsaved: line " n }' calls
}

saved() { awk '$1 == "saved" {print $2}' calls | sort -u; }
metric() { curl -s "http://$(<"e/nodes/$1/pprof")/metrics" | awk -v name="forkguard_node_$2" '$1 == name {print $2}'; }

sender() {
  local sizes=(100000 700000 3000000 9000000) i
  for ((i = 1; ; i++)); do
    going || return
    send "$1" "/$1/$((i % 5))" $((sizes[i % 4] + RANDOM))
    sleep 0.4
  done
}

fetcher() { while going; do fetch "$1" "$(saved | shuf -n 1)"; done; }

# strike KIND NODE SECONDS: breaks a node in the midst of an upload of 200 MB, whose job it leaves in $upload.
strike() {
  local path=/alice/$((strikes++ % 4)) sent
  sent=$(grep -c "^put $path " calls)
  send alice $path 200000000 &
  upload=$!
  while (($(grep -c "^put $path " calls) == sent)); do sleep 0.05; done
  sleep 0.4
  exits fault 0 "$fg" dev fault e "$1" "$2"
  sleep "$3"
}

# mend NODE: restarts a wiped node, and waits until the others have sent it its blocks.
mend() {
  local n rounds=() limit=$((SECONDS + 120))
  for n in 0 1 2 3 4; do ((n == $1)) || rounds[n]=$(metric $n repair_rounds_total); done
  exits heal 0 "$fg" dev fault e heal
  for n in "${!rounds[@]}"; do
    until (($(metric "$n" repair_rounds_total) > rounds[n] && $(metric "$n" blocks_unsettled) == 0 || SECONDS > limit)); do sleep 0.5; done
  done
  expect repaired 1 $((SECONDS <= limit))
}

# Large blocks pass through buffers that are used again. The silences outlast the limits on a dial and on a call.
large_files() {
  local jobs=() job strikes=0 upload
  cluster=e
  "$fg" dev up e --nodes 5 --users alice,w1,w2,w3,w4,r1,r2,r3,r4 >/dev/null || exit
  as alice retention 20s
  rm -f stop
  send alice /first 50000000
  for job in 1 2 3 4; do
    sender w$job & jobs+=($!)
    fetcher r$job & jobs+=($!)
  done
  for job in 'kill leader 3' 'pause any 8' 'cut leader 8' 'kill any 3' 'pause leader 35' 'cut any 35'; do
    # shellcheck disable=SC2086 # three arguments
    strike $job
    exits heal 0 "$fg" dev fault e heal
    wait "$upload"
  done
  for job in 0 1 2 3 4; do
    strike wipe $job 2
    mend $job
    wait "$upload"
  done
  touch stop
  wait "${jobs[@]}"
  for job in $(saved); do fetch alice "$job"; done
  judge >>record
  exits check 0 as alice check
  expect large-freed 5 "$(grep -l 'collected garbage.* blocks=[1-9]' e/nodes/*/log | wc -l)"
  expect large-undamaged "" "$(grep -E '(dropped a|bad|corrupt) block|panic' warnings e/nodes/*/log | head -n 3)"
}

# Changes files here and in a local mirror, and notes each state's epoch, age and contents.
annals() {
  local i began
  for ((i = 1; ; i++)); do
    going || return
    echo $i | tee pages/f$((i % 7)) >pages/last
    exits put 0 as alice put pages/last /kept/f$((i % 7))
    rm pages/f$((i * 3 % 7)) 2>/dev/null && exits rm 0 as alice rm /kept/f$((i * 3 % 7))
    began=$SECONDS
    exits put 0 as alice put pages/last /kept/last
    (cd pages && grep -r '' . | LC_ALL=C sort) >page$i
    echo "$i $began $(logged alice -n 1)" >>years
    sleep 0.2
  done
}

# Heavy epochs push the others out of memory, and make them slow to rebuild.
bulk() {
  local i
  mkdir many && touch many/{1..1000}
  for ((i = 0; ; i++)); do
    going || return
    exits bulk 0 as bob put -r many /bulk/$i
    sleep 0.3
  done
}

# What diff must say of two states.
changes() {
  awk -F: '{ sub(/^\./, "/kept") } NR == FNR { old[$1] = $2; next }
    { if (!($1 in old)) print "+", $1; else if (old[$1] != $2) print "M", $1; delete old[$1] }
    END { for (name in old) print "-", name }' "page$1" "page$2" | LC_ALL=C sort
}

# lapsed USER EPOCH BEGAN: a call may fail only for a state that is behind the horizon, and a whole period old.
lapsed() {
  expect archive-expired "1 1 1" "$(grep -c expired "why-$1") $(($(horizon "$1") > $2)) $((SECONDS - $3 >= 40))"
}

# Asks about the past at random. Before each question it is killed in the midst of another.
historian() {
  local i began epoch j later known got asked=(audit "log /kept/last")
  while going; do
    read -r i began epoch _ j _ later _ < <(tail -n 80 years | shuf -n 2 | sort -n | xargs)
    asked[2]="ls --at $((epoch + 1)) /bulk" asked[3]="diff --from $((epoch + 1))"
    # shellcheck disable=SC2086 # several arguments
    timeout --foreground -s KILL "0.$((RANDOM % 3))$((1 + RANDOM % 9))" "$fg" --home "f/users/$1" ${asked[RANDOM % 4]} >/dev/null 2>>output
    got=$?
    ((got == 137)) && echo "ok archive-abandoned: by $1" >>record
    expect archive-alarm 0 $((got == 4))
    rm -rf "old-$1" "f/users/$1/cache"
    if as "$1" get -r --at "$epoch" /kept "old-$1" 2>"why-$1"; then
      expect archive-at "$(sum <"page$i")" "$(tree "old-$1")"
    else lapsed "$1" "$epoch" "$began"; fi
    if got=$(as "$1" diff --from "$epoch" --to "$later" /kept 2>"why-$1"); then
      expect archive-diff "$(changes "$i" "$j" | xargs)" "$(LC_ALL=C sort <<<"$got" | xargs)"
    else lapsed "$1" "$epoch" "$began"; fi
    known=$(cut -d' ' -f3,4 years) # the rest is as in recall_log
    got=$(logged "$1" | tac | awk -v last="${known##* }" '$2 <= last')
    expect archive-log "$(tail -n "$(grep -c . <<<"$got")" <<<"$known" | cut -d' ' -f2 | sum)" "$(awk 'NF {print $2}' <<<"$got" | sum)"
    expect archive-log-whole 0 "$(awk -v since="$(horizon "$1")" '$1 > since' <<<"$known" | grep -cvxFf <(echo "$got"))"
    ((RANDOM % 12)) || exits archive-audit 0 as "$1" audit
  done
}

# A restored file has its key in the long form. Each is removed and restored twice, so once from that form.
revive() {
  local i user epoch
  for ((i = 1; ; i++)); do
    going || return
    exits put 0 as carol put - /back/$i < <(version $i)
    for user in dave carol; do
      epoch=$(as $user log --json -n 1 /back/$i | jq .epoch)
      exits rm 0 as $user rm /back/$i
      exits revive 0 as $user restore --at "$epoch" /back/$i
      rm -rf f/users/erin/cache
      expect revived "$(version $i | sum)" "$(as erin cat /back/$i | sum)"
    done
    echo $i >>revived
    sleep 0.5
  done
}

archive() {
  local jobs=() job length=$((SECONDS + length))
  cluster=f
  "$fg" dev up f --nodes 5 --users "alice,bob,carol,dave,erin$(printf ,h%d {1..8})" >/dev/null || exit
  as alice retention 40s
  for job in kept back bulk; do as alice mkdir /$job; done
  rm -f stop && mkdir pages && touch years
  for job in annals bulk revive; do $job & jobs+=($!); done
  until (($(wc -l <years) >= 6)); do sleep 0.1; done
  for job in {1..8}; do historian h$job & jobs+=($!); done
  faults
  wait "${jobs[@]}"
  for job in 0 1 2 3 4; do exits fault 0 "$fg" dev fault f kill $job; done
  exits heal 0 "$fg" dev fault f heal
  rm -rf f/users/erin/cache
  for job in $(<revived); do expect revived "$(version "$job" | sum)" "$(as erin cat "/back/$job" | sum)"; done
  for job in {1..8}; do as h$job note >note && exits notes 0 as alice compare note; done
  exits audit 0 as h1 audit
  exits check 0 as alice check
  expect expiring 1 $(($(horizon) > 1))
}

honest
people
writeback
restore
forks
crowd_and_history
large_files
archive
cut -d: -f1 record | sort | uniq -c
grep ^FAILED record && { echo "see $dir"; exit 1; }
trap - EXIT
"$fg" dev down c && "$fg" dev down d && "$fg" dev down e && "$fg" dev down f && "$fg" dev down h && rm -rf "$dir"
