#!/bin/bash
# docs/alarms.md, "Saves that were cut off": --save-again "destroys nobody's work", and "skips any change that
# could lose data". docs/backup.md, step 3, has every device run it.
# A database of 1 MB is in the backup. Bob then makes two commits to it on his mount. After the restore it is
# sound, as of the backup. His --save-again cannot save the database, which is large. But it does save the last
# commit's small db-journal, and leaves that file's removal. The next reader takes the journal for a crash's, and
# copies pages of the newer database into the older one, which is then malformed for everybody.
# Cause: internal/task/resave/attempt.go:30 leaves every removal after a write that was left, but still makes the
# write that the removal undid. So a file that Bob's programs had deleted comes back, and stays.
# CONTROL=1: Bob runs recover --forget instead.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
command -v sqlite3 >/dev/null || broken "no sqlite3"
rows() { echo "with recursive n(i) as (select 1 union all select i + 1 from n where i < $1) insert into t(v) select randomblob(200) from n"; }
team bob; mount_as bob
must mkdir bob/app
must sqlite3 bob/app/db "create table t(id integer primary key, v); $(rows 5000)"
must "$FG" node backup node backup

must sqlite3 bob/app/db "delete from t where id <= 1000"
must sqlite3 bob/app/db "$(rows 1)"
[ "$(ls bob/app)" = db ] || broken "the commit has left a journal"
unmount bob

restore_and_resume
must as ada get /app/db restored.db
[ "$(sqlite3 restored.db 'pragma integrity_check')" = ok ] || broken "the restored database is not sound"
as bob ls / >/dev/null 2>&1
if [ -n "$CONTROL" ]; then must as bob recover --forget; else as bob recover --save-again 2>&1 | grep 'NOT saved'; fi

mount_as ada
count=$(sqlite3 ada/app/db 'select count(*) from t' 2>&1)
check=$(sqlite3 ada/app/db 'pragma integrity_check' 2>&1 | grep -v '^\*\*\*' | head -1)
[ "$check" = ok ] || bug "the database was sound after the restore, and is damaged after --save-again: $check (count: $count)"
case $count in 5000 | 4000 | 4001) echo "the database is sound, with $count rows" ;; *) bug "the database has $count rows, which it never had" ;; esac
