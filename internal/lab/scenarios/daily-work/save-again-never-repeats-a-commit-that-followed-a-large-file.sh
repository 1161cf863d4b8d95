#!/bin/bash
# docs/alarms.md, "Saves that were cut off": "You can mend these causes: The contents are gone, as is usual for
# large files after a restore. Save them from your own copy." docs/backup.md, step 3: recover --save-again
# "saves its lost work again".
# After a backup, Bob saves a build's output of 3 MB, and then commits in a git repository elsewhere. After the
# restore the output is gone, so every later link, rename and removal of his is left, anywhere in the tree, while
# the later writes are made. The repository gets its lock files and loses the commit. He saves the output from
# his own copy and repeats the command, and the same changes are left again, for good. Only --forget ends that.
# Cause: internal/task/resave/attempt.go:108 and :449 answer errGone whatever the path holds now, resaver.go:215
# then puts the write in r.failed, and attempt.go:30 refuses all that follows. No flag drops one change.
# CONTROL=1: the output has 3 KB, so the device's record holds it.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
export GIT_AUTHOR_NAME=bob GIT_AUTHOR_EMAIL=bob@example.com GIT_COMMITTER_NAME=bob GIT_COMMITTER_EMAIL=bob@example.com
team bob; mount_as bob
must mkdir -p bob/out bob/src/repo
must git init -q bob/src/repo
echo one >bob/src/repo/file; must git -C bob/src/repo add file; must git -C bob/src/repo commit -m one
must "$FG" node backup node backup

size=3000000; [ -z "$CONTROL" ] || size=3000
head -c $size /dev/urandom >tool; must cp tool bob/out/tool
echo two >bob/src/repo/file; must git -C bob/src/repo commit -am two
commit=$(git -C bob/src/repo rev-parse HEAD) || broken rev-parse
unmount bob

restore_and_resume
as bob ls / >/dev/null 2>&1
if ! as bob recover --save-again >first.log 2>&1; then
  grep -q '/out/tool' first.log || { cat first.log; broken "recover failed for another reason"; }
  must as bob put tool /out/tool
  as bob recover --save-again >second.log 2>&1
  grep 'NOT saved' second.log
fi

mount_as bob
now=$(git -C bob/src/repo rev-parse HEAD)
locks=$(find bob/src/repo -name '*.lock' | wc -l)
[ "$now" = "$commit" ] && [ $locks = 0 ] ||
  bug "the large file is saved again by hand, but the later commit never is: HEAD is ${now:0:7}, not ${commit:0:7}, and $locks lock files block git"
echo "the commit is back"
