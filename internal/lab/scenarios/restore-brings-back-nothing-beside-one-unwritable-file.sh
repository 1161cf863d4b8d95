#!/usr/bin/env bash
# history.md: "restore" goes on past what it cannot restore, and then fails and names that. One changed file lies where Bob may not
# write or, with QUOTA=1, under a full quota of its own. His removed file elsewhere must come back. CONTROL=1: nothing is in the way.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/p/{src,release}; echo code >$T/p/src/main; echo 1.0.0-beta >$T/p/release/version
as alice put -r $T/p /p && as alice snapshot add good >/dev/null || exit 2
as bob rm /p/src/main && echo 2 | as alice put - /p/release/version || exit 2
if [ -n "$CONTROL" ]; then :
elif [ -n "$QUOTA" ]; then as alice quota set --bytes 5 /p/release || exit 2
else as alice rule set /p/release --writers alice || exit 2; fi
as bob restore --at good /p
[ "$(as bob cat /p/src/main)" = code ] && { echo "the rest is restored"; exit 0; }
echo "one entry that cannot be restored has held up all others"; exit 1
