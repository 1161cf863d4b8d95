#!/usr/bin/env bash
# The bucket has no versioning, so nothing that expires is freed. `purge` erases what it can name, exits with 1, and says what to turn on.
# CONTROL=1: the bucket has versioning, and it exits with 0.
. "$(dirname "$0")/s3.bash"
[ -n "$CONTROL" ] || export NO_VERSIONING=1
store 9000; found 0; use_store 0 9000 fs; start 0; ready 0
save leak; first=$(objects 9000 fs/blocks/) && ada rm /leak && gone=$(ada snapshot add probe) && ada snapshot remove probe >/dev/null 2>&1 || exit 2
ada retention 2s >/dev/null 2>&1 || exit 2
has_expired() { ada mkdir /$RANDOM$RANDOM; ada ls --at $gone / 2>&1 | grep -q expired; }
await "the first version expires" has_expired
ada retention 30d >/dev/null 2>&1 && echo second | ada put - /leak && ada rm /leak || exit 2
for attempt in first second; do
  ada purge --yes /leak >$T/out 2>&1; code=$?
  if [ -n "$CONTROL" ]; then
    [ $code = 0 ] && ! objects 9000 fs/blocks/ | grep -qF "$first" || bug "the $attempt purge exits with $code: $(cat $T/out)"
  else
    [ $code = 1 ] && grep -q 'versioning on' $T/out || shows "the $attempt purge exits with $code: $(cat $T/out)"
  fi
done
fine "the purge says what is left"
