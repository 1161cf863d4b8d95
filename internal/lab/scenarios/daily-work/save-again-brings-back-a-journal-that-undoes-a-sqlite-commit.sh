#!/bin/bash
# docs/alarms.md, "Saves that were cut off": --save-again "destroys nobody's work", and "skips any change that
# could lose data". docs/mount.md: "SQLite works from several machines with its usual rollback journal."
# After a backup, Bob renames an unrelated file, and then Carol commits a row to a database on her mount. After the
# restore, her --save-again makes db-journal anew and saves the database with the row, but leaves the removal of
# that journal. SQLite takes it for a crash, and the next reader rolls the committed row back, for everybody.
# The same rule brings back every lock file and temporary file that a program made and removed, such as git's.
# Cause: internal/task/resave/attempt.go:204-209 refuses to remove a file that this very run has created,
# since a colleague's cut-off change might have linked to it. A write and its removal are not left together.
# CONTROL=1: Bob renames nothing.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
command -v sqlite3 >/dev/null || broken "no sqlite3"
team bob carol
echo draft | must as bob put - /docs/draft
mount_as carol
must mkdir carol/app
must sqlite3 carol/app/db 'create table t(a); insert into t values(1)'
must "$FG" node backup node backup

[ -n "$CONTROL" ] || must as bob mv /docs/draft /docs/final
must sqlite3 carol/app/db 'insert into t values(2)'
[ "$(ls carol/app)" = db ] || broken "the commit has left a journal"
unmount carol

restore_and_resume
for u in bob carol; do as $u ls / >/dev/null 2>&1; as $u recover --save-again >$u.log 2>&1; done
grep -e 'NOT saved' -e 'kept as' carol.log
must as ada get /app/db alone.db
[ "$(sqlite3 alone.db 'select count(*) from t')" = 2 ] || grep -q 'NOT saved again: write /app/db:' carol.log ||
  bug "the database was neither saved again nor left in the list"

mount_as carol
rows=$(sqlite3 carol/app/db 'select count(*) from t' 2>&1)
[ "$rows" = "$(sqlite3 alone.db 'select count(*) from t')" ] ||
  bug "the database was saved again with 2 rows, but beside a hot journal, so a select has rolled it back to $rows"
echo "the database has $rows rows"
