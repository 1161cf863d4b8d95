#!/usr/bin/env bash
# An upload of a waiting block writes a fresh mark, so the next sweep spares it even if it expired long ago. That sweep
# still counts as having freed all that has expired. So after an outage of the store, purge exits with 0 while the
# expired versions are in the bucket. CONTROL=1 has no outage.
. "$(dirname "$0")/s3.bash"
# sized counts the blocks in the bucket that are as large as a version of the secret.
sized() { s3 9000 "?prefix=team/blocks/" | grep -oP '(?<=<Size>)\d+' | awk '$1 >= 3000 && $1 < 3100' | wc -l; }
secret() { local i; for i in $(seq 15); do head -c 3000 /dev/urandom >$T/secret; ada put $T/secret /secret || bug "put fails"; done; }
expired() { ada ls / >/dev/null; sleep 1; ada cat --at $1 /secret 2>&1 >/dev/null | grep -q expired; }
# purge has to find one version that has not expired.
purge() { head -c 500 /dev/urandom | ada put - /secret && ada rm /secret && ada purge --yes /secret; }
store 9000
found 0 1 2; for n in 0 1 2; do use_store $n 9000 team; done; start 0 1 2; ready 0 1 2
ada retention 30s >/dev/null 2>&1; sleep 20
[ "$CONTROL" = 1 ] || kill -STOP $STORE
secret; last=$(($(metric 0 node_epochs) - 1))
ada rm /secret
await "the versions expire" expired $last
sleep 20
kill -CONT $STORE
within 200 purge || bug "purge never succeeds"
left=$(sized); sleep 5; echo "$left in the bucket, and $(sized) five seconds later"; grep -h garbage $T/log0 | tail -n 8
[ $left = 0 ] || shows "purge exited with 0, and $left of the 15 versions are still in the bucket"
fine "no version is left"
