#!/usr/bin/env bash
# Measures the mount beside GlusterFS (replica 3) and MooseFS (three copies,
# fsync on), all on this machine and in one run, and prints a Markdown table of
# seconds. The systems take turns at each row, and a cell is the median of RUNS,
# with the worst in brackets. Each time also goes to standard error as soon as
# it is known, for one run takes about five minutes. Every result is checked.
# "writeback" is left out of the rows that only read, or that sync each file.
#
# SYSTEMS and PARTS choose columns and rows, and any part can run alone. Not
# chosen by default are the system "build" (--stale 10s --writeback) and the
# parts "crowd", "compile", "large" and "memory".
#
# Run it as root, with 5 GB free under TMPDIR (30 GB for "large"). It fetches
# two packages with npm, and what they depend on.
#   apt-get install glusterfs-server glusterfs-client moosefs-master \
#     moosefs-chunkserver moosefs-client fuse3 iproute2 git make gcc npm python3-pip
#   bench/mount.sh
#   SYSTEMS="default moosefs" PARTS="one crowd" RUNS=3 bench/mount.sh
set -euo pipefail
# The system and the parts that are not chosen by default add columns and rows, and have no gain to measure. They
# are off because they lengthen the run, and "large" needs 30 GB. Choose them after a change to --stale, large
# files or the mount's memory. journal/measuring-the-mount.md is about this script, and docs/mount.md has its
# results.
: "${SYSTEMS:=default writeback gluster moosefs local}" # the first two are Forkguard's modes
: "${PARTS:=one many untar clone status far checkout go npm node python}"
: "${RUNS:=1}" "${FILES:=2000}" "${LARGE_MB:=2048}"
repo=$(cd "$(dirname "$0")/.." && pwd)

table() {
  echo "| seconds | ${SYSTEMS// / | } |"
  echo "| --- |$(for _ in $SYSTEMS; do printf ' ---: |'; done)"
  cut -f1 "$top/results" | awk '!seen[$0]++' | while read -r name; do
    printf '| %s |' "$name"
    for system in $SYSTEMS; do
      awk -F'\t' -v name="$name" -v who="$system" '$1 == name && $2 == who { print $3 }' "$top/results" | sort -g |
        awk '
          function show(x) { return sprintf(x < 1 ? "%.3f" : "%.2f", x) }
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
  {
    CGO_ENABLED=0 go -C "$repo" list -deps -f "$sources" net/http
    printf '%s\n' "$root"/{VERSION,go.env,src/go.mod,src/vendor/modules.txt} "$root"/src/runtime/cgo/*.h
  } | sed -n "s,^$root/,,p" | tar -C "$root" -cT- | tar -C tree -x
  ln -s "$root/pkg" tree/pkg
  chmod -R u+w tree
  "${git[@]}" init -qb main
  "${git[@]}" add .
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

# Every server, address and mount lives in namespaces that end with its run. Each
# run starts on empty disks, since Forkguard keeps what is removed.
if [ -z "${work:-}" ]; then
  top=$(mktemp -d)
  trap '[ $? = 0 ] || tail "$top"/run/*.log >&2 || true; rm -rf "$top"' EXIT
  echo "building" >&2
  (cd "$repo" && go build -o "$top/bin/" ./cmd/forkguard ./bench/smallfiles ./bench/far)
  PATH=$top/bin:$(go -C "$repo" env GOROOT)/bin:$PATH
  cd "$top"
  make_tree
  if chosen npm || chosen node; then make_app; fi
  if chosen python; then make_python; fi
  if chosen compile; then make_zstd; fi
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

start_forkguard() { [ -d cluster ] || forkguard dev up cluster --nodes 3 --users default,writeback,build; }
start_default() { start_forkguard; }
start_writeback() { start_forkguard; }
start_build() { start_forkguard; }
mount_forkguard() {
  rm -rf "cluster/users/$1/cache"
  ${distance:-} forkguard mount --home "cluster/users/$1" "mnt/$1" "${@:2}" &
}
mount_default() { mount_forkguard default; }
mount_writeback() { mount_forkguard writeback --writeback; }
mount_build() { mount_forkguard build --stale 10s --writeback; }

start_gluster() {
  mkdir -p gluster/{state,log,run} /var/lib/glusterd /var/log/glusterfs /run/gluster
  mount --bind gluster/state /var/lib/glusterd
  mount --bind gluster/log /var/log/glusterfs
  mount --bind gluster/run /run
  glusterd
  await gluster volume list
  gluster --mode=script volume create bench replica 3 "$addr:$work"/gluster/brick{1,2,3} force
  gluster volume start bench
}
mount_gluster() { glusterfs --volfile-server=$addr --volfile-id=bench mnt/gluster; }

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

# row NAME PREPARE COMMAND times a command in each system's directory. With
# --writeback the time includes an fsync, so that everything has been saved.
row() {
  for system in $SYSTEMS; do
    "$2" "$system"
    cd "mnt/$system/$system"
    local began=$EPOCHREALTIME
    (eval "$3" >/dev/null) || { echo "$system failed at: $1" >&2 && exit 1; }
    case $system in writeback | build) sync . ;; esac
    local ended=$EPOCHREALTIME
    cd "$work"
    awk -v OFS='\t' "BEGIN { print \"$1\", \"$system\", $ended - $began }" | tee -a "$top/results" >&2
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
  for each in ${SYSTEMS/writeback/}; do
    SYSTEMS=$each row "$1 after a remount" remount "$2"
    SYSTEMS=$each row "$1, warm" pause "$2"
  done
}
pause() { [ "$1" = local ] || sleep 2; }

small() {
  local SYSTEMS=${SYSTEMS/writeback/}
  local command="smallfiles -files $FILES -threads $2 -dirs $3"
  row "write $FILES files of 1 KB, $1" warm "$command small.$2.$3"
  row "read them after a remount, $1" remount "$command -read small.$2.$3"
}
part_one() { small "1 thread" 1 1; }
part_many() { small "32 threads, a directory each" 32 32; }
part_crowd() { small "32 threads, one directory" 32 1; }

part_untar() {
  row "untar $(tar -tf "$top/tree.tar" | wc -l) entries" warm "tar -xf $top/tree.tar"
  check "tar --compare -f $top/tree.tar"
}

clone="git clone -q file://$top/tree clone"
status='changes=$(git -C clone status --porcelain) && test -z "$changes"'
need_clone() { everywhere "[ -d clone ] || $clone"; }

part_clone() {
  row "git clone, $(git -C "$top/tree" ls-files | wc -l) files" warm "$clone"
  check "diff -r --no-dereference --exclude=.git $top/tree clone"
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

# Only Forkguard's default mode is measured from afar, beside its own row above.
part_far() {
  [[ $SYSTEMS == *default* ]] || return 0
  local nodes SYSTEMS=default
  settle_clone
  nodes=$(forkguard --home cluster/users/default node list | sed -n 's/.*@//p' | paste -sd,)
  distance="far -delay 20ms -to $nodes" cold_and_warm "20 ms away: git status" "$status"
  remount default
}

part_checkout() {
  local changed
  changed=$(git -C "$top/tree" diff --name-only edited | wc -l)
  settle_clone
  row "git checkout, $changed files" warm "git -C clone checkout -q edited"
  check "$status && test \$(grep -rlx '// edited' clone/src | wc -l) = $changed"
}

build='GOROOT=$PWD/tree GOCACHE=$PWD/cache GOTOOLCHAIN=local CGO_ENABLED=0 go build'

part_go() {
  local SYSTEMS=${SYSTEMS/writeback/}
  need tree
  everywhere "$build net/http"
  # With -v, go names each package that it compiles.
  cold_and_warm "go build with nothing to do" "compiled=\$($build -v net/http 2>&1) && test -z \"\$compiled\""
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

part_memory() { :; } # It has a cluster of its own, and follows the table.

part_large() {
  for system in $SYSTEMS; do
    # New bytes each time, or Forkguard would find that it has them already.
    head -c "${LARGE_MB}M" /dev/urandom >large
    SYSTEMS=$system row "write $LARGE_MB MB" warm "dd if=$work/large of=large bs=1M conv=fsync status=none"
    SYSTEMS=$system row "read it after a remount" remount "dd if=large bs=1M status=none"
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
