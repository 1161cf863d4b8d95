#!/usr/bin/env bash
# /proj/build has "--readers everyone", as docs/tokens.md advises. After a backup /proj is made private, and only then does Bob save
# /proj/build/k, which Carol cannot open. After a restore and "resume --accept-lost-rules", /proj has lost its readers, and "recover --save-again"
# must leave that save. It repeats it, with exit code 0, and Carol reads the file.
# CONTROL=1: /proj/build has a rule for writers only.
. "$(dirname "$0")/lib.bash"
up
readers="--readers everyone"; [ -z "$CONTROL" ] || readers=
as alice mkdir -p /proj/build && as alice rule set /proj/build --writers everyone $readers || exit 2
backup
as alice rule set /proj --readers alice,bob 2>/dev/null && echo SECRET | as bob put - /proj/build/k || exit 2
as carol cat /proj/build/k 2>/dev/null && exit 2
go_back
as alice resume --accept-lost-rules $(as alice resume 2>/dev/null) >/dev/null 2>&1 && as alice rekey && as carol recover >/dev/null 2>&1 || exit 2
as bob recover --save-again
[ "$(as carol cat /proj/build/k)" = SECRET ] || exit 0
shows "Carol reads a file that had only ever been saved in a directory that she could not enter"
