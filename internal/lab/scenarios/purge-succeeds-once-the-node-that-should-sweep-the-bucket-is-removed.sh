#!/usr/bin/env bash
# With S3, each node sweeps its own parts of the bucket, and a purge waits until all have swept. While a node is down
# its parts stay unswept, and purge names it. Once that node is removed, purge exits with 0 at once, on the word of
# nodes that have never swept those parts: the expired versions are still in the bucket.
# CONTROL=1 keeps the node up until it is removed.
. "$(dirname "$0")/s3.bash"
# sized counts the blocks in the bucket that are as large as a version of the secret.
sized() { s3 9000 "?prefix=team/blocks/" | grep -oP '(?<=<Size>)\d+' | awk '$1 >= 3000 && $1 < 3100' | wc -l; }
secret() { local i; for i in $(seq 15); do head -c 3000 /dev/urandom >$T/secret; ada put $T/secret /secret || bug "put fails"; done; }
expired() { ada ls / >/dev/null; sleep 1; ada cat --at $1 /secret 2>&1 >/dev/null | grep -q expired; }
# purge has to find one version that has not expired.
purge() { head -c 500 /dev/urandom | ada put - /secret && ada rm /secret && ada purge --yes /secret; }
store 9000
found 0 1 2 3; for n in 0 1 2 3; do use_store $n 9000 team; done; start 0 1 2 3; ready 0 1 2 3
secret; last=$(($(metric 0 node_epochs) - 1)); uploaded 0 1 2 3
[ $(sized) = 15 ] || bug "the versions are not in the bucket"
[ "$CONTROL" = 1 ] || crash 3
ada rm /secret; ada retention 30s >/dev/null 2>&1
# waits until the three that run have swept
only_3_is_late() { ada ls / >/dev/null; purge >$T/said 2>&1 && [ "$CONTROL" = 1 ] && return; cat $T/said; grep -q "node 3" $T/said && ! grep -q "node [012]" $T/said; }
await "the versions expire" expired $last
within 200 only_3_is_late || bug "purge does not name node 3 alone"
ada retention 30d >/dev/null 2>&1; sleep 45   # the default again: a round a day
within 200 only_3_is_late || bug "purge does not name node 3 alone"
echo "in the bucket: $(sized)"
ada node drain 3 && ada node remove 3 || bug "node 3 cannot be removed"
within 200 purge || bug "purge never succeeds"
left=$(sized)
[ $left = 0 ] || shows "purge exited with 0, and $left of the 15 versions are still in the bucket"
fine "no version is left"
