#!/bin/bash
# Three nodes with S3. The store loses a small file's object, which the nodes still have in their caches. A count must
# put it back, so that the file outlasts the caches. CONTROL=1 saves a large file, which does not travel in the log.
. "$(dirname "$0")/s3.bash"
store 9000; found 0 1 2; for n in 0 1 2; do use_store $n 9000 fs; done; start 0 1 2; ready 0 1 2
small_files 1; [ -z "$CONTROL" ] || head -c 200K /dev/urandom >$T/files/1
ada put -r $T/files /files || bug "the file cannot be saved"
is_stored() { key=$(objects 9000 fs/blocks/); }
await "the block is uploaded" is_stored; uploaded 0 1 2
s3 9000 $key -X DELETE
is_put_back() { ada cluster lost >$T/count 2>&1; is_stored; }
within 120 is_put_back && fine "the block is back in the bucket"
[ $(unreadable) = 0 ] || bug "no cache had the block"
shows "the nodes serve the block from their caches, and no count puts it back: $(tail -2 $T/count)"
