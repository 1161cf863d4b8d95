#!/usr/bin/env bash
# Alice moves a directory away and makes another of its name, while Bob's sync of it is under way. His files must stay.
# The run lasts because he keeps deleting other files. CONTROL=1: she does so before it.
. "$(dirname "$0")/two.bash"
mkdir $T/folder && echo work >$T/folder/keep && touch $T/folder/junk{1..2000} && as bob sync $T/folder /team || exit 2
replace() { as alice mv /team /archive && as alice mkdir /team || exit 2; }
[ -z "$CONTROL" ] || replace
(for i in {1..2000}; do [ -e $T/stop ] || { rm $T/folder/junk$i; sleep .02; }; done) & deleting=$!
as bob sync $T/folder /team & syncing=$!
sleep 2
[ -n "$CONTROL" ] || replace
touch $T/stop; wait $deleting $syncing
[ -e $T/folder/keep ] || { echo "his folder has been emptied"; exit 1; }
