#!/bin/bash
# docs/gateway.md, "Publishing a release": put the release, and then turn the link, "so no reader sees half a
# release". docs/mount.md: "Once you have seen somebody's later write, you also see their earlier ones."
# After a backup, Bob publishes v2 in that way. After the restore, his --save-again cannot save v2's program,
# which has 3 MB. It saves the small files and turns "latest" to v2 all the same. So a whole release is replaced
# by half of one, and `get -r /releases/latest/` succeeds without the program.
# Cause: internal/task/resave/attempt.go:30 holds back only changes that create nothing, and a symlink that
# replaces another counts as created.
# CONTROL=1: the program has 3 KB, so the device's record holds it.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
team bob
publish() {
  mkdir -p dist; echo $1 >dist/VERSION; head -c $2 /dev/urandom >dist/tool
  must as bob put -r ./dist /releases/$1
  must as bob ln -sf $1 /releases/latest
}
publish v1 3000000
must "$FG" node backup node backup
size=3000000; [ -z "$CONTROL" ] || size=3000
publish v2 $size

restore_and_resume
as bob ls / >/dev/null 2>&1
as bob recover --save-again 2>&1 | grep -e 'NOT saved' -e latest
as ada get -r /releases/latest/ release || broken "get"
[ -s release/tool ] || bug "latest now leads to $(cat release/VERSION), which lacks its program, and get -r of it succeeds"
echo "latest leads to the whole of $(cat release/VERSION)"
