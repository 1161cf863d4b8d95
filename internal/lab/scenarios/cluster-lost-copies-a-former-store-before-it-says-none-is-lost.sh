#!/usr/bin/env bash
# A sole node confirms saves into the wrong store, and its endpoint is corrected. As soon as
# 'cluster lost' finds nothing lost, that store is turned off. Every file must still be there.
. "$(dirname "$0")/s3.bash"
store 9001; store 9000; found 0; use_store 0 9000 fs 1; start 0; ready 0
small_files 200; head -c 8M /dev/urandom >$T/files/large
ada put -r $T/files /files || bug "cannot save"
uploaded 0; stop 0
rm -rf $T/n0/data/blocks/cache # as if later blocks had pushed these out
use_store 0 9001 fs 1; start 0; ready 0
await "nothing is lost" ada cluster lost
kill $STORE
[ "$(unreadable)" = 0 ] || shows "none was said to be lost, but: $(head -1 $T/errors)"
fine "all files are there"
