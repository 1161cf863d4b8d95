#!/usr/bin/env bash
# A file that somebody saves during a transfer is not deleted; the command names it and exits with 1.
# "get -r --delete" has begun to fill a folder when Bob saves a new file in one of its subfolders. The get deletes it without a word, and
# exits with 0. A local file has no history, so it is gone for good. There is no fault.
# CONTROL=1: he saves it in the top folder, which the walk has passed.
. "$(dirname "$0")/lib.bash"; up
mkdir -p $T/tree/src $T/folder/src && echo code >$T/tree/src/main.c || exit 2
python3 - $T/tree <<'P' || exit 2
import os, sys
for n in range(15000): open(f"{sys.argv[1]}/asset{n:05}", "wb").write(os.urandom(4000))
P
as alice put -r $T/tree /team || exit 2
{ as bob get -r --delete /team $T/folder; echo $? >$T/code; } &
for _ in $(seq 20000); do [ -e $T/folder/asset00000 ] && break; sleep .002; done
notes=$T/folder/src/notes; [ -z "$CONTROL" ] || notes=$T/folder/notes
echo "an hour's work" >$notes
fetched=$(ls -f $T/folder | grep -c asset); [ ! -e $T/code ] || exit 2
wait
echo "$fetched of 15000 files had arrived when he saved"
[ -e $notes ] || wrong "the get exited with $(cat $T/code), and has deleted the file that was saved while it ran"
