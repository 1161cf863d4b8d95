#!/usr/bin/env bash
# A112. A file has moved into a folder of its own name, and a quota refuses it. "put -r --delete" must keep the saved copy.
# CONTROL=1: the folder has another name.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $T/t; echo good >$T/t/notes
as alice put -r $T/t /t && as alice quota set --bytes 1MB /t || exit 2
dir=notes; [ -z "$CONTROL" ] || dir=archive
mv $T/t/notes $T/all; mkdir $T/t/$dir; mv $T/all $T/t/$dir; head -c 2M /dev/urandom >>$T/t/$dir/all
as alice put -r --delete $T/t /t && exit 2
[ "$(as alice cat /t/notes)" = good ] || { echo "the transfer failed, and has deleted the saved file"; exit 1; }
