#!/usr/bin/env bash
# A node whose blocks are in S3 serves small reads and edits of a large file, though its own cache holds almost nothing.
. "$(dirname "$0")/s3.bash"
. "$(dirname "$0")/edits.bash"
store 9000; found 0; use_store 0 9000 fs 1; start 0; ready 0
head -c 9M /dev/urandom >$T/image
ada put $T/image /image || bug "the file cannot be saved"
mount_as ada
scribble $T/ada/image $T/image || shows "the file cannot be edited"
umount $T/ada; rm -rf $C/users/ada/cache
ada cat /image | cmp - $T/image || shows "the edited file differs"
ada check / || shows "the edited file counts as damaged"
fine "the edits are in the bucket"
