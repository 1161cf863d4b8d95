#!/usr/bin/env bash
# Times what moves the contents of files, on three nodes on this machine, and checks every result. It prints one line for each figure.
#
#   bench/contents.sh FORKGUARD [random] [sqlite] [large] [transfer] [tree] [cache] [rclone] [bazel-remote] [gateway] [rclone-serve]
#
# random, sqlite, large  go through a mount, and need root and python3
# transfer               put and get of one large file, with the CPU time of the client and of the nodes
# tree, rclone           put -r and get -r of TREE (default: Go's own), and rclone's copy of it to MinIO and back
# cache, bazel-remote    small entries stored and served each second, with 16 callers. CACHELOAD is bench/cacheload, if that is built
# gateway, rclone-serve  small and large PUTs and GETs, ranges and listings over WebDAV. rclone serves the local disk
# DELAY, such as 20ms, is added to each round trip of transfer, tree and rclone, which then need root.
# RANDOM_MB and LARGE_MB are the sizes of the files. The peers are taken from PATH.
set -euo pipefail
shopt -s inherit_errexit
repository=$(dirname "$(realpath "$0")")/..
forkguard=$(realpath "$1")
shift
tree=${TREE:-$(go -C "$repository" env GOROOT)}
work=$(mktemp -d)
export no_proxy=127.0.0.1
finish() {
  ! mountpoint -q "$work/mnt" || umount -l "$work/mnt"
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
  "$forkguard" dev down "$work/cluster" &>/dev/null || true
  chmod -R u+w "$work"
  rm -rf --one-file-system "$work"
}
trap finish EXIT
cd "$work"
mkdir mnt
[ -z "${DELAY:-}" ] || go -C "$repository" build -o "$work/far" ./bench/far
"$forkguard" dev up cluster --nodes 3 &>/dev/null
nodes=$(awk "{ print \$1 }" cluster/nodes/*/pid)

as() { "$forkguard" --home "cluster/users/$1" "${@:2}"; }
# afar ADDRESSES COMMAND... runs a command DELAY away from those.
afar() {
  [ -n "${DELAY:-}" ] || { "${@:2}"; return; }
  ./far -delay "$DELAY" -to "$1" "${@:2}"
}
far_as() { afar "$(grep -oE '127\.[0-9.]+:[0-9]+' cluster/cluster.json | sort -u | paste -sd,)" "$forkguard" --home "cluster/users/$1" "${@:2}"; }
await() { for _ in $(seq 300); do "$@" &>/dev/null && return; sleep 0.05; done; "$@"; }
free_port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
noise() { openssl enc -aes-128-ctr -pbkdf2 -pass "pass:$SRANDOM" </dev/zero 2>/dev/null | head -c "$1M" || true; }
stored() { find cluster -name '*.pack1' -printf '%s\n' | awk '{ n += $1 } END { printf "%.0f", n / 1e6 }'; }
nodes_cpu() { for pid in $nodes; do cat "/proc/$pid/stat"; done | awk '{ n += $14 + $15 } END { print n / 100 }'; }

# timed NAME COMMAND... prints its seconds, its own and the nodes' CPU seconds, and the MB that the nodes have stored meanwhile.
timed() {
  local TIMEFORMAT='%R %U %S' before cpu wall user system
  before=$(stored) cpu=$(nodes_cpu)
  { time "${@:2}" >/dev/null 2>&3; } 3>&2 2>took
  read -r wall user system <took
  awk "BEGIN { printf \"$1: %.2f s, cpu %.1f + %.1f, %d MB\n\", $wall, $user + $system, $(nodes_cpu) - $cpu, $(stored) - $before }"
}

# remount starts with empty caches.
remount() {
  if mountpoint -q mnt; then umount mnt && wait "$mounted"; fi
  rm -rf cluster/users/bob/cache
  "$forkguard" --home cluster/users/bob mount mnt 2>mount.log &
  mounted=$!
  await mountpoint -q mnt
}

# pages read|write|batch COUNT goes to random pages of mnt/image, and keeps the local image the same.
pages() {
  python3 - "$@" <<'END'
import os, random, sys
job, count = sys.argv[1], int(sys.argv[2])
remote, local = os.open("mnt/image", os.O_RDONLY if job == "read" else os.O_RDWR), os.open("image", os.O_RDWR)
for _ in range(count):
    offset = random.randrange(os.fstat(local).st_size // 4096) * 4096
    if job == "read":
        assert os.pread(remote, 4096, offset) == os.pread(local, 4096, offset)
        continue
    page = os.urandom(4096)
    os.pwrite(local, page, offset), os.pwrite(remote, page, offset)
    if job == "write":
        os.fsync(remote)
os.close(remote)
END
}

part_random() {
  noise "${RANDOM_MB:-2048}" >image
  as alice put image /image >/dev/null
  sync
  remount
  timed "2000 random reads" pages read 2000
  remount
  timed "300 synced writes" pages write 300
  timed "500 writes, one sync" pages batch 500
  as carol cat /image | cmp - image
  rm image
}

commits() {
  python3 - "$@" <<'END'
import os, random, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
if sys.argv[2] == "fill":
    db.execute("create table t (id integer primary key, data blob)")
    db.execute("with recursive n(i) as (select 1 union all select i + 1 from n where i < 100000) insert into t select i, randomblob(200) from n")
elif sys.argv[2] == "check":
    assert db.execute("pragma integrity_check").fetchall() == [("ok",)]
    assert db.execute("select count(*) from t").fetchone() == (100200,)
else:
    for _ in range(200):
        db.execute("begin")
        db.execute("update t set data = ? where id = ?", (os.urandom(200), random.randint(1, 100000)))
        db.execute("insert into t (data) values (?)", (os.urandom(200),))
        db.execute("commit")
END
}

part_sqlite() {
  commits db fill
  as alice put db /db >/dev/null
  remount
  timed "200 commits in 21 MB" commits mnt/db work
  as carol cat /db >db
  commits db check
}

part_large() {
  noise "${LARGE_MB:-1024}" >large
  sync
  remount
  timed "mount, write" dd if=large of=mnt/large bs=1M conv=fsync status=none
  remount
  timed "mount, read" dd if=mnt/large bs=1M status=none
  cmp large mnt/large
  rm large
}

part_transfer() {
  noise "${LARGE_MB:-1024}" >large
  sync
  timed put far_as alice put large /sent
  timed get far_as carol get /sent fetched
  cmp large fetched
  rm large fetched
}

part_tree() {
  sync
  timed "put -r" far_as alice put -r "$tree/" /tree
  timed "get -r" far_as carol get -r /tree fetched
  diff -r --no-dereference "$tree/" fetched
  chmod -R u+w fetched && rm -r fetched
}

part_rclone() {
  local port
  port=$(free_port)
  mkdir -p minio/bench
  MINIO_ROOT_USER=bench MINIO_ROOT_PASSWORD=bench-secret MINIO_BROWSER=off MINIO_UPDATE=off minio server --quiet --address "127.0.0.1:$port" minio &>minio.log &
  await curl -sf "http://127.0.0.1:$port/minio/health/cluster"
  local remote=":s3,provider=Minio,access_key_id=bench,secret_access_key=bench-secret,endpoint='http://127.0.0.1:$port':bench"
  local copy=(afar "127.0.0.1:$port" env -u AWS_CA_BUNDLE rclone --config /dev/null copy --transfers 16 --checkers 16 --skip-links)
  sync
  timed "rclone up" "${copy[@]}" "$tree/" "$remote"
  timed "rclone down" "${copy[@]}" "$remote" fetched
  diff <(cd "$tree" && find . -type f -exec cksum {} + | sort) <(cd fetched && find . -type f -exec cksum {} + | sort)
  rm -r fetched
}

load() {
  [ -n "${CACHELOAD:-}" ] || { CACHELOAD=$work/cacheload && go -C "$repository" build -o "$CACHELOAD" ./bench/cacheload; }
  rate=$("$CACHELOAD" -entries "${ENTRIES:-10000}" "$2" "$3")
  echo "$1: $rate a second"
}

serve() {
  rm -f url
  "$forkguard" --home "cluster/users/$1" cache serve /cache >url &
  await test -s url
}

part_cache() {
  as alice cache create /cache --writers alice &>/dev/null
  serve alice
  load "cache, stored" PUT "$(<url)"
  kill $! && wait $!
  serve bob
  load "cache, hits just after" GET "$(<url)" # Nobody gets a lease for two seconds after a write.
  kill $! && wait $!
  sleep 2
  serve carol
  load "cache, first hits" GET "$(<url)"
  load "cache, later hits" GET "$(<url)"
  kill $! && wait $!

  serve alice
  local writer=$! adding
  curl --silent --fail --rate 50/s -X PUT --data new "$(<url)/new[1-100000]" &
  adding=$!
  serve bob
  load "cache, hits while 50 entries a second are added" GET "$(<url)"
  kill $! && wait $!
  kill "$adding" # which fails if that has ended
  kill "$writer" && wait "$writer"
}

part_bazel-remote() {
  local address
  address=127.0.0.1:$(free_port)
  bazel-remote --dir bazel-remote --max_size 5 --http_address "$address" --grpc_address none --access_log_level none &>bazel-remote.log &
  await curl -sf "http://$address/status"
  load "bazel-remote, stored" PUT "http://$address"
  load "bazel-remote, hits" GET "http://$address"
}

# webdav NAME URL times a server of an empty directory.
webdav() {
  local curl=(curl --silent --show-error --fail) dir=$2/a/b
  for each in a a/b a/b/cas; do "${curl[@]}" -X MKCOL "$2/$each" >/dev/null; done
  load "$1, small PUTs" PUT "$dir"
  load "$1, small GETs" GET "$dir"
  load "$1, small GETs again" GET "$dir"
  timed "$1, 10 PROPFINDs" "${curl[@]}" -X PROPFIND -H 'Depth: 1' "$dir/cas/?[1-10]" -o 'found#1'
  timed "$1, 10 indexes" "${curl[@]}" "$dir/cas/?[1-10]" -o 'index#1'
  for each in found10 index10; do [ "$(grep -oE '/?[0-9a-f]{64}["<]' $each | tr -d '/"<' | sort -u | wc -l)" = "${ENTRIES:-10000}" ]; done
  noise "${LARGE_MB:-1024}" >large
  sync
  timed "$1, large PUT" "${curl[@]}" -T large "$dir/large"
  timed "$1, 2000 ranges" python3 - "$dir/large" <<'END'
import http.client, os, random, sys, urllib.parse
url, local = urllib.parse.urlparse(sys.argv[1]), os.open("large", os.O_RDONLY)
server = http.client.HTTPConnection(url.netloc)
for _ in range(2000):
    offset = random.randrange(os.fstat(local).st_size - 65536)
    server.request("GET", url.path, headers={"Range": f"bytes={offset}-{offset + 65535}"})
    assert server.getresponse().read() == os.pread(local, 65536, offset)
END
  timed "$1, large GET" "${curl[@]}" "$dir/large"
  "${curl[@]}" "$dir/large" | cmp - large
  rm large
  kill $! && { wait $! || true; }
}

part_gateway() {
  as alice mkdir /served
  rm -f url
  "$forkguard" --home cluster/users/alice gateway --write /served >url 2>gateway.log &
  await test -s url
  webdav gateway "$(<url)"
}

part_rclone-serve() {
  local address
  address=127.0.0.1:$(free_port)
  mkdir served
  rclone --config /dev/null serve webdav --addr "$address" served &>rclone.log &
  await curl -sf "http://$address/"
  webdav "rclone serve" "http://$address"
}

for part; do "part_$part"; done
