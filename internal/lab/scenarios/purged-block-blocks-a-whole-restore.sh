#!/usr/bin/env bash
# A snapshot has a longer file whose first block is a purged version. Restoring its directory restores the other files, and says "purged". B71 and B45.
# CONTROL=1 makes the second file a plain copy.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
yes secret | head -c 4M >$T/leak; cp $T/leak $T/longer
[ -n "$CONTROL" ] || head -c 100K /dev/urandom >>$T/longer
as bob put $T/leak /d/leak && as bob put $T/longer /d/longer && echo work | as bob put - /d/work || exit 2
as alice snapshot add v1 >/dev/null && as bob rm -r /d && as alice purge --yes /d/leak >/dev/null 2>&1 || exit 2
sleep 2
as carol restore --at v1 /d >$T/out 2>&1; code=$?
[ "$(as carol cat /d/work)" = work ] && [ $code = 1 ] && grep -q purged $T/out && exit 0
echo "BUG: the unrelated /d/work is not restored; exit $code: $(tr '\n' ' ' <$T/out)"; exit 1
