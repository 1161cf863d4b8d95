#!/bin/bash
# An open through a bind mount of one file must show another machine's newest save, with its size. sendfile never asks for that.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob
echo first >$T/bob/conf && touch $T/bound || exit 2
MOUNTS="$T/bound $MOUNTS"
mount --bind $T/alice/conf $T/bound && mv $T/bob/conf $T/bob/moved || exit 2
for text in other "a longer one" short; do
  echo "$text" >$T/bob/moved || exit 2
  got=$(python3 -c 'import os, sys; os.sendfile(1, os.open(sys.argv[1], os.O_RDONLY), None, 100)' $T/bound) || exit 2
  [ "$got" = "$text" ] || { echo "the bind mount shows '$got', want '$text'"; exit 1; }
done
