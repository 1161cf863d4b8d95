#!/usr/bin/env bash
# A directory must be empty to become protected, so its files are moved aside. A restore of the parent cannot bring them back there,
# and so must not remove them from where they are now. CONTROL=1: the directory is not protected.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir -p /p/keys && echo precious | as alice put - /p/keys/release && as alice snapshot add good >/dev/null || exit 2
as alice mv /p/keys /p/keys.old && as alice mkdir /p/keys || exit 2
[ -n "$CONTROL" ] || as alice rule set /p/keys --protected --writers alice || exit 2
as alice restore --at good /p
as alice get -r /p $T/got || exit 2
grep -rqx precious $T/got && { echo "the file is there"; exit 0; }
as alice cat --at good /p/keys/release
echo "the snapshot and the present both had the file, and now it can be read in neither"; exit 1
