#!/usr/bin/env bash
# While the bucket is full, small saves wait on the nodes' disks. A sweep with S3 frees nothing there, so files that
# are removed and expire keep their room until the bucket has taken them. CONTROL=1 gives the bucket no quota. Needs minio.
. "$(dirname "$0")/nodes.bash"
command -v minio >/dev/null || exit 77
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=testsecret
s3() { local key=$1; shift; curl -sfm 30 --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 -u test:testsecret -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$@" "http://127.0.0.1:9000/$key"; }
MINIO_ROOT_USER=test MINIO_ROOT_PASSWORD=testsecret MINIO_BROWSER=off MINIO_UPDATE=off MINIO_SCANNER_SPEED=fastest \
  minio server --quiet --address 127.0.0.1:9000 --certs-dir $T/certs $T/minio >$T/minio.out 2>&1 & PIDS="$PIDS $!"
await "the store answers" s3 "" -o /dev/null
s3 bucket -X PUT && s3 'bucket?versioning=' -X PUT -d '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>' || exit 2
found 0 1 2
for n in 0 1 2; do printf '[s3]\nendpoint = "http://127.0.0.1:9000"\nregion = "us-east-1"\nbucket = "bucket"\nprefix = "team"\n' >>$T/n$n/node.toml; done
start 0 1 2; ready 0 1 2
head -c 20M /dev/urandom | ada put - /live || bug "put fails"
if [ "$CONTROL" != 1 ]; then
  s3 'minio/admin/v3/set-bucket-quota?bucket=bucket' -X PUT -d '{"quota":10000000,"size":10000000,"quotatype":"hard"}' || exit 2
  is_full() { sleep 1; ! s3 bucket/probe -X PUT -d x; }
  await "the bucket is full" is_full
fi
ada mkdir /small
for i in $(seq 100); do head -c 3000 /dev/urandom | ada put - /small/$i || bug "a small save fails"; done
last=$(($(metric 0 node_epochs) - 1))
ada rm -r /small; ada retention 4s >/dev/null 2>&1
expired() { ada ls / >/dev/null; sleep 1; ada ls --at $last /small 2>&1 | grep -q expired; }
await "the files expire" expired
is_freed() { ada ls / >/dev/null; sleep 1; has 0 node_blocks -lt 10; }
rounds=$(grep -c "collected garbage" $T/log0)
within 60 is_freed || shows "node 0 still holds $(metric 0 node_blocks) blocks, $(($(grep -c "collected garbage" $T/log0) - rounds)) rounds after all 100 small files expired"
fine "the disks are free"
