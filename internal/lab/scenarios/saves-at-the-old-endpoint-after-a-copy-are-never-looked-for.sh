#!/usr/bin/env bash
# A store is moved by the book, but the node is first started with its old endpoint by mistake, and confirms a save.
# Once the endpoint is corrected, it must find that block in the old store. CONTROL=1 leaves the mistake out.
. "$(dirname "$0")/s3.bash"
store 9000; store 9001; found 0; use_store 0 9000 fs 1; start 0; ready 0; save early; stop 0
for key in $(objects 9000 fs/); do s3 9000 $key >$T/object && s3 9001 $key -X PUT --data-binary @$T/object || exit 2; done
[ -z "$CONTROL" ] || use_store 0 9001 fs 1
start 0; ready 0; save late; stop 0
rm -rf $T/n0/data/blocks/cache $C/users/ada/cache # as if later blocks had pushed these out
use_store 0 9001 fs 1; start 0; ready 0
ada cat /early | cmp - $T/saved/early || bug "the copy is bad"
ada cat /late 2>$T/error | cmp -s - $T/saved/late || shows "the old store has the block, but: $(head -1 $T/error)"
fine "both files are there"
