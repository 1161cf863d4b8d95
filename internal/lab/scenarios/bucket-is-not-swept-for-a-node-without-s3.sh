#!/usr/bin/env bash
# The parts of the bucket are shared out among all active nodes, whether they have S3 or not. While one lacks it, as during
# the switch or after a node was added without [s3], nobody sweeps its parts. All nodes are ready and say that they have
# swept, so purge exits with 0 while expired versions stay in the bucket. CONTROL=1 gives all nodes S3.
. "$(dirname "$0")/s3.bash"
# sized counts the blocks in the bucket that are as large as a version of the secret.
sized() { s3 9000 "?prefix=team/blocks/" | grep -oP '(?<=<Size>)\d+' | awk '$1 >= 3000 && $1 < 3100' | wc -l; }
secret() { local i; for i in $(seq 15); do head -c 3000 /dev/urandom >$T/secret; ada put $T/secret /secret || bug "put fails"; done; }
expired() { ada ls / >/dev/null; sleep 1; ada cat --at $1 /secret 2>&1 >/dev/null | grep -q expired; }
# purge has to find one version that has not expired.
purge() { head -c 500 /dev/urandom | ada put - /secret && ada rm /secret && ada purge --yes /secret; }
store 9000
found 0 1 2; for n in 0 1 2; do use_store $n 9000 team; done; start 0 1 2; ready 0 1 2
secret; last=$(($(metric 0 node_epochs) - 1)); uploaded 0 1 2
[ $(sized) = 15 ] || bug "the versions are not in the bucket"
add 3; [ "$CONTROL" != 1 ] || use_store 3 9000 team
start 3; ready 0 1 2 3
ada rm /secret; ada retention 10s >/dev/null 2>&1
await "the versions expire" expired $last
within 200 purge || bug "purge never succeeds"
for _ in $(seq 30); do ada ls / >/dev/null; sleep 1; done   # six more rounds
left=$(sized)
[ $left = 0 ] || shows "purge exited with 0, and $left of the 15 versions are still in the bucket six rounds later"
fine "no version is left"
