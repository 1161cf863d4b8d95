#!/bin/bash
# Bob saves a folder with a symlink of Alice's, and she fetches it to another place. Exit 0 if her put still follows the original.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/own/v1; cd $T; echo text >own/v1/f; ln -s v1 own/latest
as bob put -r own /p && as alice get -r /p copy || exit 2
as alice put own/latest/f /after || exit 1
