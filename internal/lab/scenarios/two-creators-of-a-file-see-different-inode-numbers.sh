#!/bin/bash
# Programs on two machines create one file at once. Once both have closed it, both must see one inode number. CONTROL=1 makes it first.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null && as alice mkdir /d || exit 2
mount_as alice; mount_as bob
[ -z "${CONTROL:-}" ] || : >$T/alice/d/db
python3 - $T/alice/d/db $T/bob/d/db <<'PY' || exit 2
import sqlite3, sys
for db in [sqlite3.connect(path, timeout=120, isolation_level=None) for path in sys.argv[1:]]:
    db.execute("create table if not exists t(x)")
    db.execute("insert into t values(1)")
    db.close()
PY
alice=$(stat -c %i $T/alice/d/db) && bob=$(stat -c %i $T/bob/d/db) || exit 2
[ $alice = $bob ] || shows "Alice sees inode $alice, and Bob $bob"
