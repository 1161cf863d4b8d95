#!/usr/bin/env bash
# Measures the mount beside GlusterFS (replica 3) and MooseFS (three copies,
# fsync on), all on this machine and in one run, and prints a Markdown table of
# seconds. The systems take turns at each row, and a cell is the median of RUNS,
# with the worst in brackets. Each time also goes to standard error as soon as
# it is known, for one run takes over six minutes.
# SYSTEMS and PARTS choose columns and rows, and any part can run alone. Keep
# the parts in the order below.
#
# Run it as root, with 30 GB free under TMPDIR:
#   apt-get install glusterfs-server glusterfs-client moosefs-master \
#     moosefs-chunkserver moosefs-client fuse3 iproute2 git make gcc
#   bench/mount.sh
#   SYSTEMS="default moosefs" PARTS="one crowd" RUNS=3 bench/mount.sh
set -euo pipefail
: "${SYSTEMS:=default build gluster moosefs local}" # the first two are Forkguard's modes
: "${PARTS:=one many crowd tree go make large}"
: "${RUNS:=1}" "${FILES:=2000}" "${LARGE_MB:=2048}"
repo=$(cd "$(dirname "$0")/.." && pwd)

table() {
  echo "| seconds | ${SYSTEMS// / | } |"
  echo "| --- |$(for _ in $SYSTEMS; do printf ' ---: |'; done)"
  cut -f1 "$top/results" | awk '!seen[$0]++' | while read -r name; do
    printf '| %s |' "$name"
    for system in $SYSTEMS; do
      grep -F "$name	$system	" "$top/results" | cut -f3 | sort -g |
        awk '{ t[NR] = $1 } END { printf " %.2f", (t[int((NR + 1) / 2)] + t[int(NR / 2) + 1]) / 2; if (NR > 1) printf " (%.2f)", t[NR]; printf " |" }'
    done
    echo
  done
}

# Every server, address and mount lives in namespaces that end with its run. Each
# run starts on empty disks: Forkguard keeps what is removed, 15 GB a run.
if [ -z "${work:-}" ]; then
  top=$(mktemp -d)
  trap '[ $? = 0 ] || tail "$top"/run/*.log >&2 || true; rm -rf "$top"' EXIT
  echo "building" >&2
  (cd "$repo" && go build -o "$top/bin/" ./cmd/forkguard ./bench/smallfiles)
  zstd=$(cd "$repo" && go list -m -f '{{.Dir}}' github.com/DataDog/zstd)
  for run in $(seq "$RUNS"); do
    echo "run $run of $RUNS, at a load of $(cut -d' ' -f1 /proc/loadavg)" >&2
    mkdir "$top/run"
    PATH=$top/bin:$PATH work=$top/run zstd=$zstd unshare --net --mount --uts --pid --fork --kill-child --mount-proc "$0"
    rm -rf "$top/run"
  done
  table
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

start_forkguard() { [ -d cluster ] || forkguard dev up cluster --nodes 3 --users default,build; }
start_default() { start_forkguard; }
start_build() { start_forkguard; }
mount_forkguard() {
  rm -rf "cluster/users/$1/cache"
  forkguard mount --home "cluster/users/$1" "mnt/$1" "${@:2}" &
}
mount_default() { mount_forkguard default; }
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

# row NAME PREPARE COMMAND times a command in each system's directory. The time
# includes an fsync of that directory, so that writeback has saved everything.
row() {
  for system in $SYSTEMS; do
    "$2" "$system"
    local began=$EPOCHREALTIME
    (cd "mnt/$system/$system" && eval "$3" >/dev/null && sync .) ||
      { echo "$system failed at: $1" >&2 && exit 1; }
    awk -v OFS='\t' "BEGIN { print \"$1\", \"$system\", $EPOCHREALTIME - $began }" | tee -a ../results >&2
  done
}
warm() { :; }

small() {
  local command="smallfiles -files $FILES -threads $2 -dirs $3"
  row "write $FILES files of 1 KB, $1" warm "$command small.$2.$3"
  row "read them after a remount, $1" remount "$command -read small.$2.$3"
}
part_one() { small "1 thread" 1 1; }
part_many() { small "32 threads, a directory each" 32 32; }
part_crowd() { small "32 threads, one directory" 32 1; }

# The tree is a git checkout of Go's standard library and of zstd's C sources.
make_tree() {
  mkdir -p tree/zstd
  tar -C "$(go env GOROOT)" -c --exclude=testdata --exclude='*_test.go' --exclude=src/cmd src VERSION go.env | tar -C tree -x
  cp "$zstd"/*.[chS] tree/zstd
  printf 'libzstd.a: $(patsubst %%.c,%%.o,$(wildcard *.c))\n\t$(AR) rcs $@ $^\n' >tree/zstd/Makefile
  ln -s "$(go env GOROOT)/pkg" tree/pkg
  chmod -R u+w tree
  git -C tree init -q
  git -C tree add .
  git -C tree -c user.name=bench -c user.email=bench@example.com -c gc.auto=0 -c maintenance.auto=false commit -qm tree
  git -C tree gc -q
  tar -cf tree.tar tree
}

# need_tree stands in for part_tree, on all systems at once and untimed.
need_tree() {
  [ ! -d tree ] || return 0
  make_tree
  printf '%s\n' $SYSTEMS | xargs -P0 -I@ sh -c 'tar -C mnt/@/@ -xf tree.tar && sync mnt/@/@'
}

part_tree() {
  make_tree
  local status='test -z "$(git -C tree status --porcelain)"'
  row "untar $(tar -tf tree.tar | wc -l) entries" warm "tar -xf $work/tree.tar"
  row "first git status, which reads every file" remount "$status"
  row "git status after a remount" remount "$status"
  pause() { git -C "mnt/$1/$1/tree" status >/dev/null && sleep 2; }
  row "git status again, 2 s later" pause "$status"
}

part_go() {
  need_tree
  local build='GOROOT=$PWD/tree GOCACHE=$PWD/cache CGO_ENABLED=0 go build net/http'
  row "go build net/http, its cache on the mount" remount "$build"
  row "go build with nothing to do" warm "$build"
  row "go build after a remount, its cache warm" remount "$build"
  edit() { echo 'func edited() {}' >>"mnt/$1/$1/tree/src/net/http/status.go"; }
  row "go build after editing one file" edit "$build"
}

part_make() {
  need_tree
  row "make -j8 of zstd" remount "make -j8 -C tree/zstd"
}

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
