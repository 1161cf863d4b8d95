#!/usr/bin/env bash
# A read under SettleFirst waits until a doubtful update has applied or never will, also beside a copy of the home.
# The copy has used the counter, so the client signs its update again, and the caller's context ends meanwhile. A read under
# SettleFirst says that the file does not exist. The update is applied afterwards, so a caller who repeats it makes it twice.
# CONTROL=1 has a colleague save in place of the copy. Run this from the project's root.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/settletwin/main.go" && "$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
as bob ls / && cp -a $C/users/bob $C/users/copy || exit 2
$T/helper "$FG" $C/users/bob $C/users/$([ -n "$CONTROL" ] && echo carol || echo copy)
