#!/bin/bash
# A synced folder is an ordinary folder (docs/sync.md). On Linux a new file takes the group of a set-gid folder, and its default ACL, and `get -r` obeys that.
# A file that `sync` fetches into a subfolder takes those of the top instead. So a file of mode 640, in a subfolder for the group 54322, belongs to the wider
# group 54321: its members read it, and the subfolder's own cannot.
. "$(dirname "$0")/lib.bash"
need setpriv
cluster
must as alice mkdir -p /team/release
chmod 755 "$T"
install -d -m 2755 -g 54321 team
install -d -m 2755 -g 54322 team/release
must as bob sync "$T/team" /team
echo secret >key.txt
chmod 640 key.txt
must as alice put key.txt /team/release/key.txt
if control; then must as bob get /team/release/key.txt team/release/key.txt; else must as bob sync "$T/team" /team; fi
[ "$(stat -c %a team/release/key.txt)" = 640 ] || broken "the file has not come with its mode"
read_as() { setpriv --reuid 54321 --regid "$1" --clear-groups cat team/release/key.txt 2>&1; }
[ "$(read_as 54321)" != secret ] && [ "$(read_as 54322)" = secret ] ||
	fault "the file has the group $(stat -c %g team/release/key.txt) in a folder of 54322; a member of 54321 got '$(read_as 54321)', and one of 54322 '$(read_as 54322)'"
