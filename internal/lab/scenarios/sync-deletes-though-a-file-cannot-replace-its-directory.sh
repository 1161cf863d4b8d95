#!/usr/bin/env bash
# A file has moved to the name of a directory, which in the target holds an excluded file. That entry fails, so nothing may be deleted.
# CONTROL=1 leaves the excluded file out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/old/tool $T/new; echo work | tee $T/old/tool/main >$T/new/tool
[ -n "$CONTROL" ] || echo object >$T/old/tool/main.o
as alice put -r $T/old /old && as alice put -r $T/new /new || exit 2
as alice put -r --delete --exclude '*.o' $T/new /old
as alice get -r --delete --exclude '*.o' /new $T/old
as alice get -r /old $T/saved || exit 2
code=0
grep -rq work $T/saved || { echo "put has failed, and left the file under neither name"; code=1; }
grep -rq work $T/old || { echo "get has failed, and left the file under neither name"; code=1; }
exit $code
