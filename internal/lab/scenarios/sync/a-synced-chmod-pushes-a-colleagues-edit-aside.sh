#!/usr/bin/env bash
# An edit on one side and a new mode on the other both apply.
# Alice runs chmod +x in her synced folder, and Bob edits that file in his. After their syncs, the old bytes keep the name on all
# sides, and Bob's edit is moved out of it as a conflict. If he deletes the file instead, it comes back.
# CONTROL=1: Alice sets the mode with "put -r", which sends only the attributes.
. "$(dirname "$0")/lib.bash"; up
mkdir $T/hers && echo old >$T/hers/run.sh && as alice sync $T/hers /team && as bob sync $T/his /team || exit 2
chmod +x $T/hers/run.sh
if [ -n "$CONTROL" ]; then as alice put -r $T/hers /team; else as alice sync -v $T/hers /team; fi || exit 2
echo edited >$T/his/run.sh
for _ in 1 2; do as bob sync -v $T/his /team && as alice sync $T/hers /team || exit 2; done
got="$(as alice cat /team/run.sh) $(as alice stat --json /team/run.sh | grep -o '"mode": "[0-7]*"') $(as alice ls /team | wc -l)"
[ "$got" = 'edited "mode": "0755" 1' ] || wrong "run.sh holds \"$(as alice cat /team/run.sh)\", and /team has:" $(as alice ls /team)
