#!/usr/bin/env bash
# Saved times end in 2262. Like "put", a sync must give a later file the last of those.
. "$(dirname "$0")/two.bash"
mkdir $T/folder && echo text >$T/folder/f && touch -d 2400-01-01 $T/folder/f && [ "$(date -r $T/folder/f +%Y)" = 2400 ] || exit 77
as alice sync $T/folder /team || exit 2
as bob stat /team/f | grep '^modified' | tee /dev/stderr | grep -q 2262-
