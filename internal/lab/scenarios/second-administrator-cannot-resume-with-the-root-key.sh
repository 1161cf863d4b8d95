#!/usr/bin/env bash
# B64. A backup from before "root init" is restored. Bob is an administrator in it, has not worked since, and is given the root key.
# His "resume" must not lead him to make new root keys, under which Carol, who knew the true ones, could not recover.
# CONTROL=1: Bob reads once after "root init". OLD_ee36c88 names that release's program, which is otherwise built.
. "$(dirname "$0")/runbook.bash"
new=$FG
FG=${OLD_ee36c88:-$T/old/forkguard}
[ -x "$FG" ] || { mkdir $T/old && git archive ee36c88 | tar -xC $T/old && go build -C $T/old -o $FG ./cmd/forkguard; } || exit 2
found 0; start 0; ready 0
enrol bob; enrol carol
ada user admin bob yes && as bob ls / && "$FG" node backup $T/n0 $T/backup >/dev/null || exit 2
stop 0; FG=$new; start 0; ready 0
ada root init >/dev/null 2>&1 && echo work | as carol put - /work || exit 2
[ -z "$CONTROL" ] || as bob ls / || exit 2

stop 0; empty 0
"$FG" node restore $T/n0 $T/backup >/dev/null || exit 2
start 0; ready 0
resume() { as $1 resume --root-key $2 $(as $1 resume --root-key $2 2>/dev/null) >$T/said 2>&1; }
if resume bob $C/users/ada.root-key; then
  as carol recover && exit 0
  echo "Bob has resumed with the root key, and Carol cannot recover"; exit 1
fi
tail -n 1 $T/said
grep -q "choose another file" $T/said || exit 0 # a refusal that does not mislead
resume bob $T/another-key || exit 0
as carol recover >$T/carol 2>&1 && exit 0
resume ada $C/users/ada.root-key; echo "Ada's resume then exits with $?: $(tail -n 2 $T/said)"
as carol recover >/dev/null 2>&1; echo "and Carol's recover with $?"
crash 0
echo "resume refused the true root key; after following its advice, Carol gets: $(head -1 $T/carol)"; exit 1
