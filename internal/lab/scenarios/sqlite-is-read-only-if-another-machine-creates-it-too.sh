#!/bin/bash
# Programs on two machines open an SQLite database that does not exist yet. Both must be able to write to it.
# CONTROL=1 makes the empty file first.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null && as alice mkdir /d || exit 2
mount_as alice; mount_as bob
[ -z "${CONTROL:-}" ] || : >$T/alice/d/db
python3 - $T/alice/d/db $T/bob/d/db <<'PY'
import os, sqlite3, sys
alice, bob = (sqlite3.connect(path, timeout=120, isolation_level=None) for path in sys.argv[1:])
before = os.stat(sys.argv[2]).st_ino
try:
    for db in alice, bob:
        db.execute("create table if not exists t(x)")
        db.execute("insert into t values(1)")
except sqlite3.OperationalError as error:
    sys.exit(f"{error}; bob's inode was {before}, and is {os.stat(sys.argv[2]).st_ino}")
PY
