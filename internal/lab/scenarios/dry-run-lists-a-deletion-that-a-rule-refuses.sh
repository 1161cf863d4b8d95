#!/bin/bash
# A113. "put -r -n --delete" must not promise to delete a directory that has a rule. CONTROL=1: it has none.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && as alice mkdir -p /p/sub && mkdir $T/src || exit 2
[ "$CONTROL" = 1 ] || as alice rule set /p/sub --writers alice || exit 2
as alice put -r -n --delete $T/src /p >$T/planned 2>/dev/null; planned=$?
as alice put -r -v --delete $T/src /p >$T/made 2>/dev/null; made=$?
[ $planned = $made ] && cmp -s $T/planned $T/made && exit 0
echo "the dry run exited with $planned and listed '$(grep delete $T/planned)', and the real one exited with $made"; exit 1
