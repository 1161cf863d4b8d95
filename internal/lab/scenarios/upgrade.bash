#!/usr/bin/env bash
# Follows docs/upgrading.md with a real old program, which CI does not have. As root:
#
#   internal/lab/scenarios/upgrade.bash NEW-PROGRAM OLD-PROGRAM ee36c88|0cdb90b
. "$(dirname "$0")/runbook.bash"
new=$FG
old=$(realpath "${2:?give the old program}")
FG=$old
found 0 1 2
start 0 1 2
ready 0 1 2
save before

if [ "${3:?give its commit}" = ee36c88 ]; then
  "$old" node backup $T/n0 $T/before || bug "no backup"
  FG=$new
  status_says "too new" || bug "a new client does not say that the nodes are old"
  stop 0 1 2
  start 0 1 2
  ready 0 1 2
  FG=$old as ada --timeout 3s ls / 2>&1 | grep "another version" || bug "an old client does not say why it fails"
  ada root init && ada root list || bug "no root keys"
  "$new" node backup $T/n0 $T/after || bug "no new backup"
else
  ada get -r / $T/files || bug "the files cannot be copied out"
  stop 0 1 2
  FG=$new
  timeout 20 "$new" node run $T/n0 2>&1 | grep 0cdb90b || bug "the old node is not recognised"
  mkdir $T/early
  mv $T/n? $C $T/genesis $T/early
  found 0 1 2
  start 0 1 2
  ready 0 1 2
  mkdir $T/files/keys && echo secret >$T/files/keys/release
  ada group add release && ada mkdir -p /keys && ada rule set /keys --readers @release --writers @release,ada --protected || bug "no rule"
  ada put -r $T/files / || bug "the files cannot be copied in"
  ada get -r / $T/again && diff -r --no-dereference $T/files $T/again || bug "the trees differ"
fi
save after
all_is_there
ada audit || bug "the audit fails"
ada cluster status
