#!/bin/bash
# Alice saves a folder with a symlink of her own, and fetches it to another place. Exit 0 if put still follows the original,
# and follows neither the copy, even once that has been saved too, nor a copy that has been fetched in place of the original.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/own/v1; cd $T; echo text >own/v1/f; ln -s v1 own/latest
as alice put own/latest/f /before && as alice put -r own /p && as alice get -r /p copy || exit 2
as alice put own/latest/f /after || exit 1
as alice put -r copy /q || exit 2
as alice put copy/latest/f /copied && exit 1
as alice get -r /p own || exit 2
as alice put own/latest/f /replaced && exit 1
exit 0
