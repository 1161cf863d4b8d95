#!/usr/bin/env bash
# Times warm builds by a reader with nothing cached locally, against five nodes on this machine,
# in turn with nginx as a cache that verifies nothing. Every build must be all hits.
#
#   bench/caches.sh [go] [ccache] [sccache] [bazel]
#
# DELAYS   the round trips to add (default "0 30ms"); any but 0 needs root
# ROUNDS   builds of each kind (default 5); each runs 8 jobs
# OTHERS   how many other entries the cache holds (default 0)
# BUSY=1   has CI add five entries a second meanwhile
# STALE    the --stale of 'cache serve'
# SEAL     the reader's setting of that name, if not the default
# RIVALS   absolute paths of other builds of the program, to time as the reader too
# PACKAGES what go builds, from the repository's root (default std)
#
# It needs nginx, curl and gcc besides the tools. FORKGUARD may name the program.
set -euo pipefail
shopt -s inherit_errexit

# timed FILE COMMAND... adds the command's seconds to FILE.
timed() {
  local file=$1 began=$EPOCHREALTIME
  shift
  "$@" &>log || { cat log; exit 1; }
  awk "BEGIN { printf \"%.2f\n\", $EPOCHREALTIME - $began }" >>"$file"
}
median() { sort -n "$1" | awk '{ v[NR] = $1 } END { print v[int((NR + 1) / 2)] }'; }
summary() { echo "$(median "$1") s ($(sort -n "$1" | sed -n '1p;$p' | paste -sd-))"; }

start_nginx() {
  mkdir -m 777 nginx
  cat >nginx.conf <<END
daemon off; pid $work/nginx.pid; worker_processes 4; events {}
http {
  access_log off; log_not_found off; sendfile on; keepalive_requests 1000000; client_body_temp_path $work/nginx/partial;
  server {
    listen $nginx_at; root $work/nginx; dav_methods PUT; create_full_put_path on; client_max_body_size 0;
    if (\$request_method = PROPFIND) { # sccache asks whether a directory is there before it writes
      return 207 '<multistatus xmlns="DAV:"><response><href>\$uri</href><propstat><prop><resourcetype><collection/></resourcetype>
        <getlastmodified>Fri, 01 Jan 2027 00:00:00 GMT</getlastmodified></prop><status>HTTP/1.1 200 OK</status></propstat></response></multistatus>';
    }
  }
}
END
  nginx -e stderr -c "$work/nginx.conf" &
  until [ -s nginx.pid ]; do kill -0 $!; sleep 0.02; done # it has the port once it has written that
}

# Each of 400 small C files includes a few system headers, so a hit has little else to do than fetch.
write_sources() {
  mkdir src out
  for i in $(seq 400); do
    printf '#include <%s.h>\n' stdio stdlib string >"src/f$i.c"
    for j in $(seq $((i % 40 == 0 ? 600 : i % 40))); do
      echo "int f${i}_$j(char *s) { return printf(\"$i $j %s\", s) + strlen(s) * atoi(s + $j); }"
    done >>"src/f$i.c"
  done
  touch src/WORKSPACE
  echo '[genrule(name=c + "_", srcs=[c], outs=[c + ".o"], cmd="gcc -g -O1 -c $< -o $@") for c in glob(["*.c"])]' >src/BUILD
  sleep 1 # ccache distrusts files that are newer
}
compile_all() { (cd src && printf '%s\n' *.c | xargs -P 8 -I{} "$1" gcc -g -O1 -c {} -o "../out/{}.o"); }

# For each tool: prepare_TOOL forgets what is cached locally, build_TOOL builds with a cache, and all_hit_TOOL reads its log.

prepare_go() { rm -rf plain; }
build_go() {
  local program="$work/plaincache $1 $work/plain"
  [ "$1" = "http://$nginx_at" ] || program="$forkguard --home $work/cluster/users/$1 cache go /cache"
  GOCACHE=$work/unused GOCACHEPROG=$program go build -C "$repository" -p 8 -x -buildvcs=false "${PACKAGES:-std}"
}
all_hit_go() { ! grep -q '/compile \|^forkguard:' log; }

prepare_ccache() { rm -rf ccache; }
build_ccache() {
  local -x CCACHE_DIR=$work/ccache CCACHE_REMOTE_STORAGE=$1
  compile_all ccache
  ccache --print-stats
}
all_hit_ccache() { grep -q 'remote_storage_hit.400$' log; }

prepare_sccache() {
  sccache --stop-server &>/dev/null || true
  SCCACHE_WEBDAV_ENDPOINT=$1 sccache --start-server &>/dev/null
}
build_sccache() { compile_all sccache && sccache --stop-server; }
all_hit_sccache() { grep -qE '^Cache hits +400$' log; }

# Bazel's server keeps running, so that the start of a JVM does not hide the difference.
in_bazel() { (cd src && bazel --output_user_root="$work/bazel" --max_idle_secs=120 "$@"); }
prepare_bazel() { in_bazel clean &>/dev/null; }
build_bazel() { in_bazel build --experimental_repository_disable_download --jobs 8 --spawn_strategy=local --remote_cache="$1" //:all; }
all_hit_bazel() { grep -q '400 remote cache hit' log; }
stop_tool() { [ "$1" != bazel ] || in_bazel shutdown &>/dev/null; }

# one_build TOOL FILE nginx|USER times a build, with a new 'cache serve' if it needs one.
one_build() {
  local cache=$3 server=
  rm -rf cluster/users/dev/{cache,go-cache}
  if [ "$3" = nginx ]; then
    cache=http://$nginx_at
  elif [ "$1" != go ]; then
    serve "$3"
  fi
  "prepare_$1" "$cache"
  timed "$2" "build_$1" "$cache"
  [ -z "$server" ] || { kill "$server"; wait "$server"; }
}

# serve USER sets cache and server.
serve() {
  rm -f url
  "$forkguard" --home "cluster/users/$1" cache serve /cache ${STALE:+--stale "$STALE"} >url &
  server=$!
  until [ -s url ]; do kill -0 $server; sleep 0.02; done
  cache=$(cat url)
}

# compare TOOL DELAY runs where that delay applies.
compare() {
  trap 'jobs -p | xargs -r kill' EXIT
  local programs=("$forkguard" ${RIVALS-})
  for round in $(seq 0 "${ROUNDS:-5}"); do
    one_build "$1" nginx.times nginx
    "all_hit_$1" || { echo "$1 missed with nginx" >&2; exit 1; }
    for i in "${!programs[@]}"; do
      forkguard=${programs[i]} one_build "$1" "$i.times" dev
      "all_hit_$1" || { echo "$1 missed with ${programs[i]}" >&2; exit 1; }
    done
    [ "$round" != 0 ] || rm ./*.times # that one warmed the tool up
  done
  stop_tool "$1"
  for i in "${!programs[@]}"; do
    echo "$1, delay $2: ${programs[i]##*/} $(summary "$i.times"), nginx $(summary nginx.times):" \
      "$(awk "BEGIN { printf \"%.2f\", $(median "$i.times") / $(median nginx.times) }") times as long; load $(cut -d' ' -f1 /proc/loadavg)"
  done
}

if [ "${1-}" = --compare ]; then
  compare "$2" "$3"
  exit
fi

self=$(realpath "$0")
repository=$(dirname "$self")/..
work=$(mktemp -d)
forkguard=$(realpath "${FORKGUARD:-$work/forkguard}")
export work forkguard repository nginx_at=127.0.0.1:${NGINX_PORT:-18080} no_proxy=127.0.0.1
export SCCACHE_CONF=/dev/null SCCACHE_DIR=$work/sccache SCCACHE_SERVER_UDS=$work/sccache.socket
finish() {
  jobs -p | xargs -r kill
  wait
  "$forkguard" dev down "$work/cluster" 2>/dev/null || true
  chmod -R u+w "$work"
  rm -rf "$work"
}
trap finish EXIT
chmod 755 "$work" # for nginx's workers
cd "$work"
go build -C "$repository" -o "$work" ./cmd/forkguard ./bench/far ./bench/plaincache

"$forkguard" dev up cluster --nodes 5 --users alice,ci,busy,dev &>/dev/null
"$forkguard" --home cluster/users/alice cache create /cache --writers ci,busy
addresses=$(grep -oE '127\.[0-9.]+:[0-9]+' cluster/cluster.json | sort -u | paste -sd,),$nginx_at
[ -z "${SEAL-}" ] || "$forkguard" --home cluster/users/dev settings seal "$SEAL" &>/dev/null
mkdir others
(cd others && seq -f '%064.0f' "${OTHERS:-0}" | xargs -r touch)
"$forkguard" --home cluster/users/ci put -r others /cache/cache-entries &>/dev/null
start_nginx
write_sources
if [ "${BUSY-}" = 1 ]; then
  serve busy
  while sleep 0.2; do curl -s -T src/f9.c "$cache/busy-$EPOCHREALTIME"; done &
fi

[ $# -gt 0 ] || set -- go ccache sccache bazel
for tool; do
  (
    trap 'jobs -p | xargs -r kill' EXIT
    one_build "$tool" "$tool.fill" nginx
    one_build "$tool" "$tool.fill" ci
    stop_tool "$tool"
  )
  echo "$tool, filling: $(tail -1 "$tool.fill") s, nginx $(head -1 "$tool.fill") s"
  for delay in ${DELAYS:-0 30ms}; do
    if [ "$delay" = 0 ]; then
      "$self" --compare "$tool" 0
    else
      ./far -delay "$delay" -to "$addresses" "$self" --compare "$tool" "$delay"
    fi
  done
done
