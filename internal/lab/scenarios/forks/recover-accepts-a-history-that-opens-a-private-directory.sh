#!/usr/bin/env bash
# /keys has files and a rule for its writers. After a backup, the administrator Dave makes it private, and Bob works there. The servers are
# restored, and Alice, whose device has not heard of that, resumes. Bob's "recover" must refuse, since his device knows of a private directory
# that is now open. It succeeds, and an outsider reads the next key that he saves there.
# CONTROL=1: /keys has no rule until after the backup, and "recover" refuses.
. "$(dirname "$0")/lib.bash"
up --users alice,bob,carol,dave
as alice user admin dave yes >/dev/null 2>&1 && as alice mkdir /keys && echo old | as bob put - /keys/old || exit 2
[ -n "$CONTROL" ] || as alice rule set /keys --writers dave,bob || exit 2
backup
as dave rule set /keys --readers dave,bob 2>/dev/null && echo first | as bob put - /keys/first || exit 2
go_back
as alice resume $(as alice resume 2>/dev/null) || exit 2
as bob recover || { echo "recover refused"; exit 0; }
echo SECRET | as bob put - /keys/release.key || { echo "the save was refused"; exit 0; }
enrol eve
[ "$(as eve cat /keys/release.key)" = SECRET ] || exit 0
shows "recover succeeded although /keys had lost its readers, and an outsider reads the key that Bob then saved there"
