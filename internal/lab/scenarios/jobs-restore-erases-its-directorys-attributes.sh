#!/usr/bin/env bash
# A job can neither see nor set the extended attributes of its token's directory, so its "restore" leaves them. CONTROL=1: the
# token's maker restores.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as alice mkdir /out && as alice rule set /out --readers everyone && mount_as alice || exit 2
python3 -c "import os; os.setxattr('$T/alice/out', 'user.owner', b'builds')" || exit 2
token=$("$FG" --home $C/users/bob token create /out 2>/dev/null) && as alice snapshot add old >/dev/null && chmod 700 $T/alice/out || exit 2
if [ -n "$CONTROL" ]; then as bob restore --at old /out; else FORKGUARD_TOKEN=$token "$FG" --home $T/job restore --at old /out; fi || exit 2
python3 -c "import os; os.getxattr('$T/alice/out', 'user.owner')" 2>/dev/null && exit 0
echo "the restore succeeded, and the attribute is gone"; exit 1
