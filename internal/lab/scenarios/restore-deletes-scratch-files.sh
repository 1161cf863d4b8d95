#!/usr/bin/env bash
# `restore` of a directory leaves alone the scratch files that were made, renamed or written in it since. B57.
# CONTROL=1 leaves the restore out.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
echo code | as bob put - /p/src && echo older | as bob put - /p/tmp/replaced || exit 2
as alice rule set /p/tmp --writers everyone --scratch >/dev/null 2>&1 || exit 2
echo renamed | as bob put - /p/tmp/first-name && as alice snapshot add before >/dev/null || exit 2
as bob mv /p/tmp/first-name /p/tmp/renamed || exit 2
for f in new replaced; do echo $f | as bob put - /p/tmp/$f || exit 2; done
echo mistake | as bob put - /p/src && as alice snapshot add after >/dev/null || exit 2
if [ -z "$CONTROL" ]; then
  as bob restore --at before /p || exit 2
  as bob restore --at after /p || exit 2 # which would undo it, for any other file
fi
lost=
for f in new renamed replaced; do [ "$(as carol cat /p/tmp/$f)" = $f ] || lost="$lost $f"; done
[ -z "$lost" ] || { echo "BUG: restore destroyed present scratch files, and cannot bring them back:$lost"; exit 1; }
