#!/usr/bin/env bash
# A node's two further disks are one, as after a line of fstab has been copied. It may refuse that or leave one out, but once the mistake
# is mended, every file that was saved must be there. CONTROL=1: they are two.
. "$(dirname "$0")/nodes.bash"
use_disks() { sed -i -e "1i disks = [$(printf '"%s",' "$@")]" -e '/^disks/d' $T/n0/node.toml; }
found 0; start 0; ready 0; save a; save b; stop 0
mkdir $T/first $T/second; MOUNTS=$T/second
[ -n "$CONTROL" ] || mount --bind $T/first $T/second || exit 2
"$FG" node init-disk $T/n0 $T/first && "$FG" node init-disk $T/n0 $T/second || exit 2
use_disks $T/first $T/second; start 0
if within 20 is_ready 0; then
  for name in c d e f g h i j; do save $name; done
  sleep 8 # in which it moves its earlier blocks
fi
crash 0
[ -n "$CONTROL" ] || use_disks $T/first
start 0; ready 0
rm -rf $C/users/ada/cache
ada check / || shows "saved files are lost"
fine "all is there"
