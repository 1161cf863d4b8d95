#!/bin/bash
# If the store is down, uploads fail with "the servers cannot reach their object store", and if it asks for patience clients are told of an overload
# (docs/storage.md). MinIO answers every write with 503 SlowDownWrite once it has lost too many drives. An upload then waits out its 30 s, and gets a bare
# "no answer from the servers". It points to `cluster status`, which says "ready" and nothing of the store. This needs minio on the PATH.
# Cause: internal/server/blocks/bucket/request.go:34 takes that code for throttling, and line 106 for a sign of life. Line 82 says so only after 60 s (line 23),
# when the client has long gone.
. "$(dirname "$0")/lib.bash"
need minio curl python3
export AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=tester-secret
port=$(free_port)
mkdir d1 d2 d3 d4
CI=1 MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_BROWSER=off MINIO_UPDATE=off \
	minio server --quiet --address "127.0.0.1:$port" --certs-dir "$T/certs" "$T/d{1...4}" >store.log 2>&1 &
store=$!
s3_put() { curl -s -m 20 --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT "${@:2}" "http://127.0.0.1:$port/$1"; }
await curl -sf "http://127.0.0.1:$port/minio/health/cluster"
await s3_put team -f
name=$("$FG" node init "$T/n" --addr "127.0.0.1:$(free_port)" 2>/dev/null) || broken "node init"
sed -i -E 's/^listen = ":/listen = "127.0.0.1:/' n/node.toml
mkdir -p c/users
(cd n && as alice found --user alice "$name") >found.log 2>&1 </dev/null || broken "found: $(tail -n 1 found.log)"
printf '%s\n' '[s3]' "endpoint = \"http://127.0.0.1:$port\"" 'region = "us-east-1"' 'bucket = "team"' >>n/node.toml
"$FG" node run "$T/n" >node.log 2>&1 &
for file in first second; do head -c 2M /dev/urandom >$file; done
must as alice put first /first
if control; then
	kill $store && wait $store
else
	for drive in d3 d4; do mv $drive $drive.gone && touch $drive; done
	has_no_quorum() { s3_put team/x -d x | grep SlowDownWrite; }
	await has_no_quorum
fi
as alice put second /second >out 2>&1 && broken "the upload has succeeded"
as alice cluster status >status 2>&1
grep -qi 'store\|overload\|slow' out status || fault "after $SECONDS s neither the upload nor cluster status names the store: $(head -n 1 out)"
