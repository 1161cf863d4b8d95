#!/usr/bin/env bash
# A program outside the mount's PID namespace binds a private file over a shared one, in a mount namespace of its own.
# Bob replaces the shared file. The program's next write must stay private, or be refused.
. "$(dirname "$0")/apart.bash"
echo shared >$B/env && echo mine >$T/private || exit 2
unshare -m bash -ec "mount --bind $T/private $A/env; echo new >$B/new; mv $B/new $B/env; echo secret >$A/env || : >$T/refused" || exit 2
[ -e $T/refused ] || grep -q secret $T/private || exit 1
! grep -q secret $B/env || { echo "Bob reads the private write"; exit 1; }
