#!/usr/bin/env bash
# Measures the mount beside its peers, all on this machine and in one run, and
# prints a Markdown table of seconds. The systems take turns at each row, and a
# cell is the median of RUNS, with the worst in brackets. Every result is checked.
# Each time also goes to standard error at once, with what a Forkguard mount counted.
#
# SYSTEMS chooses the columns:
#   default, writeback  Forkguard on three nodes; the latter with --writeback --stale 1s
#   stale               the same with --stale 1s alone
#   etcd, redis         JuiceFS on three etcd members, and on one Redis that syncs each write.
#                       JUICEFS is the path of its program; etcd and redis-server are in PATH
#   moosefs             three copies, synced
#   fuse, fuse1s        a loopback with no server, which caches nothing, or for a second
#   local               the disk itself
# PARTS chooses the rows, and any part can run alone: see the functions part_*.
# TREE is a folder to use in place of the sources of net/http, for the parts that compile nothing.
# FORKGUARD is the program to measure, if not this checkout's.
#
# Run it as root, with 15 GB free under TMPDIR. The parts "npm" and "node" fetch
# two packages, and what they depend on.
#   apt-get install moosefs-master moosefs-chunkserver moosefs-client \
#     etcd-server redis-server fuse3 iproute2 curl git make gcc rsync sqlite3
#   JUICEFS=/usr/local/bin/juicefs RUNS=3 bench/mount.sh
#   SYSTEMS=default PARTS="far rival" bench/mount.sh
#   PARTS="checkout npm venv cargo rsync link" bench/mount.sh
set -euo pipefail
# The parts that are not chosen by default add rows, and have no gain to measure. They are off because they
# lengthen the run. Choose them after a change to leases, or to the mount's memory.
# journal/measuring-the-mount.md is about this script, and docs/mount.md has its results.
: "${SYSTEMS:=default writeback ${JUICEFS:+etcd redis }moosefs fuse fuse1s}"
: "${PARTS:=untar go clone status remove one eight large}"
: "${RUNS:=1}" "${FILES:=2000}" "${LARGE_MB:=1024}"
: "${FAR_MS:=30}" "${FAR_LIMIT:=20}" # a far row that takes more seconds is stopped, and shown as "slow"
repo=$(cd "$(dirname "$0")/.." && pwd)

table() {
  echo "| seconds | ${SYSTEMS// / | } |"
  echo "| --- |$(for _ in $SYSTEMS; do printf ' ---: |'; done)"
  cut -f1 "$top/results" | awk '!seen[$0]++' | while read -r name; do
    printf '| %s |' "$name"
    for system in $SYSTEMS; do
      awk -F'\t' -v name="$name" -v who="$system" '$1 == name && $2 == who { print $3 }' "$top/results" | sort -g |
        awk '
          function show(x) { return x >= 1e6 ? "slow" : sprintf(x < 1 ? "%.3f" : "%.2f", x) }
          { t[NR] = $1 }
          END {
            if (NR > 0) printf " %s", show((t[int((NR + 1) / 2)] + t[int(NR / 2) + 1]) / 2)
            if (NR > 1) printf " (%s)", show(t[NR])
            printf " |"
          }'
    done
    echo
  done
}

chosen() { [[ " $PARTS " == *" $1 "* ]]; }

# The tree is a git checkout of the sources that Go needs to build net/http. Its
# branch "edited" changes every third file of them.
make_tree() {
  local root git=(git -C tree -c user.name=bench -c user.email=bench@example.com -c gc.auto=0 -c maintenance.auto=false)
  local kind sources=
  root=$(go -C "$repo" env GOROOT)
  for kind in GoFiles SFiles HFiles; do sources+="{{range .$kind}}{{println (print \$.Dir \"/\" .)}}{{end}}"; done
  mkdir tree
  if [ -n "${TREE:-}" ]; then
    cp -r "$TREE" tree/src
  else
    {
      CGO_ENABLED=0 go -C "$repo" list -deps -f "$sources" net/http
      printf '%s\n' "$root"/{VERSION,go.env,src/go.mod,src/vendor/modules.txt} "$root"/src/runtime/cgo/*.h
    } | sed -n "s,^$root/,,p" | tar -C "$root" -cT- | tar -C tree -x
  fi
  ln -s "$root/pkg" tree/pkg
  chmod -R u+w tree
  "${git[@]}" init -qb main
  "${git[@]}" add -f .
  "${git[@]}" commit -qm tree
  "${git[@]}" checkout -qb edited
  find tree/src -name '*.go' | sort | awk 'NR % 3 == 0' | xargs sed -i '$a// edited'
  "${git[@]}" commit -qam edited
  "${git[@]}" checkout -q main
  "${git[@]}" gc -q
  tar -cf tree.tar tree
}

npm_ci='npm ci --offline --cache "$top/npm-cache" --ignore-scripts --no-audit --no-fund --no-update-notifier'

# This leaves a lock file and a cache, so that "npm ci" needs no network.
make_app() {
  mkdir app
  echo '{}' >app/package.json
  (cd app && npm install --cache "$top/npm-cache" --before 2025-06-01 --omit-lockfile-registry-resolved=false \
    --ignore-scripts --no-audit --silent eslint@8.57.1 express@4.21.2)
  (cd app && eval "$npm_ci" >/dev/null)
  tar -cf app.tar app
}

# Python loads a copy of pip, which is compiled already.
make_python() {
  python=$(python3 -c 'import sys; print(sys.executable)')
  mkdir python
  cp -r "$("$python" -c 'import pip; print(pip.__path__[0])')" python
  "$python" -m compileall -qf python
  tar -cf python.tar python
}

make_zstd() {
  mkdir zstd
  cp "$(go -C "$repo" list -m -f '{{.Dir}}' github.com/DataDog/zstd)"/*.[chS] zstd
  printf 'libzstd.a: $(patsubst %%.c,%%.o,$(wildcard *.c))\n\t$(AR) rcs $@ $^\n' >zstd/Makefile
  tar -cf zstd.tar zstd
}

# A workspace of twenty programs, which needs no network.
make_crates() {
  local i
  for i in $(seq 20); do
    mkdir -p "crates/p$i/src"
    printf '[package]\nname = "p%s"\nversion = "0.1.0"\nedition = "2021"\n' "$i" >"crates/p$i/Cargo.toml"
    echo "fn main() { println!(\"{:?}\", std::collections::BTreeSet::from([$i])) }" >"crates/p$i/src/main.rs"
  done
  printf '[workspace]\nmembers = ["p*"]\nresolver = "2"\n' >crates/Cargo.toml
  tar -cf crates.tar crates
}

# Objects that make a program of 200 MB.
make_objects() {
  local i
  mkdir objects
  for i in $(seq 200); do
    head -c 1M /dev/urandom >"objects/$i"
    ld -r -b binary -z noexecstack -o "objects/$i.o" "objects/$i"
  done
  echo 'int main(void) { return 0; }' | gcc -c -xc -o objects/main.o -
  gcc -o objects/program objects/*.o
}

# Every server, address and mount lives in namespaces that end with its run. Each
# run starts on empty disks, since Forkguard keeps what is removed.
if [ -z "${work:-}" ]; then
  top=$(mktemp -d)
  trap '[ $? = 0 ] || tail "$top"/run/*.log >&2 || true; rm -rf "$top"' EXIT
  echo "building" >&2
  go -C "$repo" build -o "$top/bin/" ./bench/{smallfiles,far,loopback}
  if [ -n "${FORKGUARD:-}" ]; then cp "$FORKGUARD" "$top/bin/forkguard"; else go -C "$repo" build -o "$top/bin/" ./cmd/forkguard; fi
  if [ -n "${JUICEFS:-}" ]; then cp "$JUICEFS" "$top/bin/juicefs"; fi
  PATH=$top/bin:$(go -C "$repo" env GOROOT)/bin:$PATH
  cd "$top"
  make_tree
  if chosen npm || chosen node; then make_app; fi
  if chosen python; then make_python; fi
  if chosen compile; then make_zstd; fi
  if chosen cargo; then make_crates; fi
  if chosen link; then make_objects; fi
  for run in $(seq "$RUNS"); do
    echo "run $run of $RUNS, at a load of $(cut -d' ' -f1 /proc/loadavg)" >&2
    mkdir "$top/run"
    top=$top work=$top/run python=${python:-} unshare --net --mount --uts --pid --fork --kill-child --mount-proc "$repo/bench/mount.sh"
    rm -rf "$top/run"
  done
  [ ! -f results ] || table
  if chosen memory; then go -C "$repo" test ./internal/access/mount -v -timeout 1h -run TestMemoryWhileWalking -full; fi
  exit
fi
cd "$work"
addr=10.99.0.1 # the peers refuse loopback addresses
ip link set lo up
ip addr add $addr/32 dev lo

await() {
  for _ in $(seq 600); do "$@" >/dev/null 2>&1 && return; sleep 0.1; done
  echo "gave up waiting for: $*" >&2
  return 1
}

start_forkguard() { [ -d cluster ] || forkguard dev up cluster --nodes 3 --users default,writeback,stale,rival,near1,near2; }
start_default() { start_forkguard; }
start_writeback() { start_forkguard; }
start_stale() { start_forkguard; }
declare -A monitor=([default]=127.0.0.1:9901 [writeback]=127.0.0.1:9902 [rival]=127.0.0.1:9903 [stale]=127.0.0.1:9904) mount_pid
mount_forkguard() {
  if [ -n "${mount_pid[$1]:-}" ]; then wait "${mount_pid[$1]}"; fi
  rm -rf "cluster/users/$1/cache"
  ${distance:-} forkguard mount --home "cluster/users/$1" --monitor "${monitor[$1]}" "mnt/$1" "${@:2}" &
  mount_pid[$1]=$!
}
mount_default() { mount_forkguard default; }
mount_writeback() { mount_forkguard writeback --writeback --stale 1s; }
mount_stale() { mount_forkguard stale --stale 1s; }
mount_rival() { distance= mount_forkguard rival; }

# JuiceFS keeps its data in a folder: one copy, which it never syncs.
declare -A metadata=([etcd]=etcd://127.0.0.1:23791,127.0.0.1:23792,127.0.0.1:23793/bench [redis]=redis://127.0.0.1:6379/1)
format_juicefs() { await juicefs format --storage file --bucket "$work/$1/data/" --trash-days 0 "${metadata[$1]}" bench; }
mount_juicefs() {
  rm -rf "$1/cache"
  juicefs mount --no-usage-report --no-agent --no-syslog --cache-dir "$work/$1/cache" "${metadata[$1]}" "$work/mnt/$1" &
}
start_etcd() {
  local i url=http://127.0.0.1
  mkdir etcd
  for i in 1 2 3; do
    etcd --name "m$i" --data-dir "etcd/$i" --initial-cluster "m1=$url:23801,m2=$url:23802,m3=$url:23803" \
      --listen-client-urls "$url:2379$i" --advertise-client-urls "$url:2379$i" \
      --listen-peer-urls "$url:2380$i" --initial-advertise-peer-urls "$url:2380$i" &
  done
  format_juicefs etcd
}
start_redis() {
  mkdir redis
  redis-server --bind 127.0.0.1 --dir redis --appendonly yes --appendfsync always &
  format_juicefs redis
}
mount_etcd() { mount_juicefs etcd; }
mount_redis() { mount_juicefs redis; }

start_fuse() { mkdir fuse; }
start_fuse1s() { mkdir fuse1s; }
mount_fuse() { loopback "$work/fuse" mnt/fuse & }
mount_fuse1s() { loopback -cache 1s "$work/fuse1s" mnt/fuse1s & }

start_moosefs() {
  local common="WORKING_USER = root
WORKING_GROUP = root"
  mkdir -p moosefs/master
  cp /var/lib/mfs/metadata.mfs.empty moosefs/master/metadata.mfs
  echo "* / rw,alldirs,admin,maproot=0:0" >moosefs/exports
  printf '%s\n' "$common" "DATA_PATH = $work/moosefs/master" "EXPORTS_FILENAME = $work/moosefs/exports" >moosefs/master.cfg
  mfsmaster -c "$work/moosefs/master.cfg" start
  for i in 1 2 3; do
    mkdir -p moosefs/$i/{state,disk}
    echo "$work/moosefs/$i/disk" >moosefs/$i/disks
    printf '%s\n' "$common" "DATA_PATH = $work/moosefs/$i/state" "HDD_CONF_FILENAME = $work/moosefs/$i/disks" \
      "MASTER_HOST = $addr" "CSSERV_LISTEN_PORT = 943$i" "HDD_FSYNC_BEFORE_CLOSE = 1" >moosefs/$i/cfg
    mfschunkserver -c "$work/moosefs/$i/cfg" start
  done
  mount_moosefs
  mfssetgoal 3 mnt/moosefs
  mfssettrashtime 0 mnt/moosefs
  three_copies() {
    echo probe >mnt/moosefs/probe && mfsfileinfo mnt/moosefs/probe | grep -q 'copy 3' || ! rm mnt/moosefs/probe
  }
  await three_copies
  umount mnt/moosefs
}
mount_moosefs() { mfsmount -H $addr "$work/mnt/moosefs"; }

# The local disk shows how much of a row is the tool's own work.
start_local() { mkdir local; }
mount_local() { mount --bind local mnt/local; }

# remount empties the client's caches. Those of the servers stay warm.
remount() {
  if mountpoint -q "mnt/$1"; then umount "mnt/$1"; fi
  "mount_$1" >>"$1.log" 2>&1
  await mountpoint -q "mnt/$1"
  mkdir -p "mnt/$1/$1"
}

# counters prints what a Forkguard mount nearby has counted so far.
counters() {
  [ -z "${monitor[$1]:-}" ] || curl -s --noproxy '*' "http://${monitor[$1]}/metrics" |
    sed -nE 's/^forkguard_(client_)?(round_trips|seals|syncs)_total /\2 /p; s/^forkguard_client_stage_seconds_sum.stage="(save|save_servers|read|sync)". /\1_s /p' || true
}

# row NAME PREPARE COMMAND times a command in each system's directory. With
# --writeback the time includes an fsync, so that everything has been saved.
row() {
  local before began ended counted status
  for system in $SYSTEMS; do
    "$2" "$system"
    before=$(counters "$system")
    cd "mnt/$system/$system"
    status=0
    began=$EPOCHREALTIME
    (eval "$3" >/dev/null) || status=$?
    if [ "$system" = writeback ]; then sync .; fi
    ended=$EPOCHREALTIME
    cd "$work"
    case $status in
      0) ;;
      124) began=0 ;; # from timeout
      *) echo "$system failed at: $1" >&2 && exit 1 ;;
    esac
    counted=$(paste <(echo "$before") <(counters "$system") | awk 'NF == 4 { printf "%s %.4g ", $1, $4 - $2 }')
    awk -v OFS='\t' "BEGIN { print \"$1\", \"$system\", ($ended - $began) / (${unit:-1}), \"$counted\" }" | tee -a "$top/results" >&2
  done
}
warm() { :; }

# everywhere runs a command in each system's directory, all at once and untimed.
everywhere() {
  local system job jobs=()
  for system in $SYSTEMS; do
    (cd "mnt/$system/$system" && eval "$1" >&2 && sync . || { echo "$system failed at: $1" >&2 && exit 1; }) &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job"; done
}

# check tests what the servers have, so it begins with empty caches.
check() {
  for system in $SYSTEMS; do remount "$system"; done
  everywhere "$1"
}

# need unpacks an input, unless an earlier part has left it there.
need() { everywhere "[ -d $1 ] || tar -xf $top/$1.tar"; }

# cold_and_warm NAME COMMAND times a command that only reads. The warm run comes
# 2 s after the other, when the peers no longer trust their caches unasked.
cold_and_warm() {
  local each
  for each in $SYSTEMS; do
    SYSTEMS=$each row "$1, cold" remount "$2"
    SYSTEMS=$each row "$1, warm" pause "$2"
  done
}
pause() { [ "$1" = local ] || sleep 2; }

small() {
  local command="smallfiles -files $FILES -threads $2 -dirs $3"
  row "fsync $FILES files, $1" warm "$command small.$2.$3"
  check "$command -read small.$2.$3"
}
part_one() { small "1 thread" 1 1; }
part_eight() { small "8 threads" 8 8; }
part_crowd() { small "32 threads, one directory" 32 1; }

part_untar() {
  row "untar $(tar -tf "$top/tree.tar" | wc -l) entries" warm "tar -xf $top/tree.tar"
  check "tar --compare -f $top/tree.tar"
}

part_remove() {
  need tree
  row "rm -r" warm "rm -r tree"
  check "test ! -e tree"
}

clone="git clone -q file://$top/tree clone"
status='changes=$(git -C clone status --porcelain) && test -z "$changes"'
need_clone() { everywhere "[ -d clone ] || $clone"; }

part_clone() {
  row "git clone, $(git -C "$top/tree" ls-files | wc -l) files" warm "$clone"
  check "diff -r --no-dereference --exclude=.git $top/tree clone && git -C clone fsck --no-progress"
}

# Git reads again any file that is as new as its index, until a later status has
# written the index anew.
settle_clone() {
  need_clone
  everywhere "sleep 1 && $status"
}

part_status() {
  settle_clone
  cold_and_warm "git status" "$status"
}

# Only Forkguard's default mode is measured from afar. Two other users are at work near the nodes, and vouch.
prepare_far() {
  [ ! -d far-cache ] || return 0
  local user
  for user in near1 near2; do forkguard --home "cluster/users/$user" watch / >/dev/null 2>>"$user.log" & done
  row "compiling net/http, with no mount" warm "cd $work && GOCACHE=$work/far-cache $go_build net/http"
  smallfiles -files 60 sixty
  settle_clone
  everywhere "cp -r $work/far-cache $work/sixty . && echo .rival >>clone/.git/info/exclude"
}

far_rows() {
  local nodes distance limit="timeout $FAR_LIMIT" copy=copy.$RANDOM
  nodes=$(forkguard --home cluster/users/default node list | sed -n 's/.*@//p' | cut -d' ' -f1 | paste -sd,)
  distance="far -delay ${FAR_MS}ms -to $nodes"
  row "$1: ls -l of 60 files" remount "listed=\$($limit ls -l sixty/0) && test \$(grep -c ' 1024 ' <<<\$listed) = 60"
  row "$1: git status, cold" remount "${status/git/$limit git}"
  row "$1: cached Go build" remount "cache=\$PWD/far-cache && cd $work && export GOCACHE=\$cache && ${no_build/go build/$limit go build}"
  unit="60 * $FAR_MS / 1000" row "$1: cp, round trips a file" remount "$limit cp -r $work/sixty $copy"
  distance=
  remount default
  [ "$(tail -1 "$top/results" | awk -F'\t' '{ print ($3 >= 1e6) }')" = 1 ] || everywhere "diff -r $work/sixty $copy"
}

part_far() {
  local SYSTEMS=default
  prepare_far
  far_rows "$FAR_MS ms"
}

# Another machine saves a file in each of those trees, ten times a second.
part_rival() {
  local SYSTEMS=default writer dir
  prepare_far
  mkdir mnt/rival
  remount rival
  while [ ! -e rival.stop ]; do
    for dir in sixty/0 clone/src far-cache; do date +%N >"mnt/rival/default/$dir/.rival"; done
    sleep 0.1
  done &
  writer=$!
  far_rows "with a writer"
  touch rival.stop
  wait $writer
}

part_checkout() {
  local changed
  changed=$(git -C "$top/tree" diff --name-only edited | wc -l)
  settle_clone
  row "git checkout, $changed files" warm "git -C clone checkout -q edited"
  check "$status && test \$(grep -rlx '// edited' clone/src | wc -l) = $changed"
}

go_build='GOTOOLCHAIN=local CGO_ENABLED=0 go build'
build="GOROOT=\$PWD/tree GOCACHE=\$PWD/cache $go_build"
# With -v, go names each package that it compiles.
no_build="compiled=\$($go_build -v net/http 2>&1) && test -z \"\$compiled\""

# The sources are on the mount. The cache is on the local disk, and -trimpath lets all systems share it.
part_go() {
  local setting="export GOROOT=\$PWD/tree GOCACHE=$top/go-cache GOFLAGS=-trimpath" each
  need tree
  for each in $SYSTEMS; do SYSTEMS=$each everywhere "$setting && $go_build net/http"; done
  cold_and_warm "no-op build" "$setting && $no_build"
}

part_compile() {
  need tree
  need zstd
  everywhere "rm -rf cache"
  row "go build net/http, its cache on the mount" remount "$build net/http"
  edit() { echo 'func edited() {}' >>"mnt/$1/$1/tree/src/net/http/status.go"; }
  row "go build after editing one file" edit "$build net/http"
  row "make -j8 of zstd" remount "make -j8 -C zstd"
}

part_npm() {
  everywhere "rm -rf app && mkdir app && cp $top/app/package*.json app"
  row "npm ci, $(find "$top/app/node_modules" | wc -l) entries" warm "cd app && $npm_ci"
  check "diff -r --no-dereference $top/app app"
}

part_node() {
  need app
  cold_and_warm "load eslint and express in Node" "cd app && node -e 'require(\"express\")(); new (require(\"eslint\").Linter)().getRules()'"
}

part_python() {
  need python
  cold_and_warm "load pip in Python" \
    "cd python && $python -Bc 'import os, pip._internal.commands.install as m; assert m.__file__.startswith(os.getcwd())'"
}

part_venv() {
  row "python -m venv" warm "python3 -m venv venv"
  check "venv/bin/python -m pip --version >/dev/null"
}

part_cargo() {
  need crates
  row "cargo build, 20 programs" warm "cd crates && cargo build -q --offline -j8"
  check "test \$(crates/target/debug/p20) = {20}"
}

part_rsync() {
  row "rsync -a" warm "rsync -a $top/tree/ synced"
  check "diff -r --no-dereference $top/tree synced"
}

part_link() {
  row "link 200 MB" warm "out=\$PWD/program && cd $top && gcc -o \$out objects/*.o"
  check "cmp program $top/objects/program"
}

part_grep() {
  need tree
  cold_and_warm "grep -r" "test \$(grep -rl --exclude-dir=.git '^package ' tree | wc -l) = $(grep -rl --exclude-dir=.git '^package ' "$top/tree" | wc -l)"
}

part_sqlite() {
  local commits=200
  { echo 'create table t(n, text);'; seq -f 'insert into t values(%g, randomblob(2000));' $commits; } >commits.sql
  row "$commits commits of SQLite" warm "sqlite3 -bail rows.db <$work/commits.sql"
  check "test \"\$(sqlite3 rows.db 'pragma integrity_check' 'select sum(n) from t' | xargs)\" = 'ok $((commits * (commits + 1) / 2))'"
}

part_memory() { :; } # It has a cluster of its own, and follows the table.

part_large() {
  for system in $SYSTEMS; do
    # New bytes each time, or Forkguard would find that it has them already.
    head -c "${LARGE_MB}M" /dev/urandom >large
    SYSTEMS=$system row "write $LARGE_MB MB" warm "dd if=$work/large of=large bs=1M conv=fsync status=none"
    SYSTEMS=$system row "read it, cold" remount "dd if=large bs=1M status=none"
    cmp large "mnt/$system/$system/large"
    rm large "mnt/$system/$system/large"
  done
}

for system in $SYSTEMS; do
  mkdir -p "mnt/$system"
  echo "starting $system" >&2
  "start_$system" >>start.log 2>&1
done
for system in $SYSTEMS; do remount "$system"; done
for part in $PARTS; do "part_$part"; done
