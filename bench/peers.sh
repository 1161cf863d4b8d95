#!/usr/bin/env bash
# Replays one trace on Forkguard and then on its peers, and prints them side by side.
#
#   bench/peers.sh [etcd] [local] [gluster] [moose] -- ARGUMENTS OF "forkguard dev load"
#   bench/peers.sh etcd local -- --generate solo --html solo.html
#
# It needs root on Debian, and installs what is missing. All runs in network, mount and
# process namespaces of its own, so nothing is left listening, mounted or running.
# FORKGUARD may name the program, which is otherwise built.
set -euo pipefail
shopt -s inherit_errexit

declare -A packages=(
  [etcd]="etcd-server" [local]="" [gluster]="glusterfs-server glusterfs-client"
  [moose]="moosefs-master moosefs-chunkserver moosefs-client"
)

# "dev load" calls this script for a fault line. Only etcd is struck, and it cannot be cut off or wiped.
member() { cat "$PEERS_WORK/etcd$1.pid"; }
run_member() {
  local members=e0=http://$host:2380,e1=http://$host:2381,e2=http://$host:2382
  etcd --name "e$1" --data-dir "$PEERS_WORK/etcd$1" --initial-cluster $members \
    --listen-peer-urls "http://$host:238$1" --initial-advertise-peer-urls "http://$host:238$1" \
    --listen-client-urls "http://$host:237$1" --advertise-client-urls "http://$host:237$1" \
    --quota-backend-bytes $((16 << 30)) --max-request-bytes $((64 << 20)) &>>"$PEERS_WORK/etcd.log" &
  echo $! >"$PEERS_WORK/etcd$1.pid"
}
host=10.99.0.1 # MooseFS and GlusterFS refuse 127.0.0.1
case ${PEERS_WORK:+$*} in
"kill leader" | "pause leader")
  for i in 0 1 2; do
    [[ $(curl --silent --noproxy '*' http://$host:237$i/metrics) == *'etcd_server_is_leader 1'* ]] || continue
    if [[ $1 == kill ]]; then kill -KILL "$(member $i)" && rm "$PEERS_WORK/etcd$i.pid"; else kill -STOP "$(member $i)"; fi
    echo $i && exit
  done
  echo "no member leads" && exit 1
  ;;
"heal -")
  for i in 0 1 2; do
    if [[ -e $PEERS_WORK/etcd$i.pid ]]; then kill -CONT "$(member $i)"; else run_member $i; fi
  done
  exit
  ;;
kill\ * | pause\ * | cut\ * | wipe\ *) echo "etcd's leader can be killed or paused, no more" && exit 1 ;;
esac

arguments=("$@") peers=()
while (($#)) && [[ $1 != -- ]]; do
  [[ -v packages[$1] ]] || { echo "unknown peer $1: choose from ${!packages[*]}" >&2; exit 2; }
  peers+=("$1") && shift
done
shift || { sed -n '2,5s/^# \?//p' "$0" >&2; exit 2; }

if [[ ! -v PEERS_WORK ]]; then
  needed="iproute2 curl"
  for peer in "${peers[@]}"; do needed+=" ${packages[$peer]}"; done
  # shellcheck disable=SC2086
  dpkg -s $needed &>/dev/null || { apt-get update && apt-get install -y $needed; } >&2
  PEERS_WORK=$(mktemp -d /var/tmp/forkguard-peers-XXXX)
  export PEERS_WORK
  trap 'rm -rf "$PEERS_WORK"' EXIT
  if [[ -v FORKGUARD ]]; then
    cp "$FORKGUARD" "$PEERS_WORK/forkguard"
  else
    go -C "$(dirname "$0")/.." build -o "$PEERS_WORK/forkguard" ./cmd/forkguard
  fi
  unshare --net --mount --uts --pid --fork --kill-child --mount-proc "$0" "${arguments[@]}"
  exit
fi

work=$PEERS_WORK
ip link set lo up
ip address add $host/32 dev lo

await() {
  for _ in {1..300}; do "$@" && return; sleep 0.1; done
  echo "gave up waiting for: $*" >&2
  return 1
}

# Each function starts a peer, and sets "where" for --peer.

start_etcd() {
  for i in 0 1 2; do run_member $i; done
  for i in 0 1 2; do await curl --fail --silent --noproxy '*' http://$host:237$i/health; done
  where=$host:2370,$host:2371,$host:2372
}

start_local() { where=$work/local && mkdir "$where"; }

start_gluster() {
  where=$work/gluster
  mkdir "$where" "$work/glusterd"
  mount --bind "$work/glusterd" /var/lib/glusterd
  mount -t tmpfs none /run
  mount -t tmpfs none /var/log/glusterfs
  glusterd -N &
  await gluster volume list
  gluster --mode=script volume create bench replica 3 $host:"$work"/brick{0,1,2} force
  gluster --mode=script volume start bench
  glusterfs --volfile-server $host --volfile-id bench "$where"
}

start_moose() {
  where=$work/moose
  mkdir "$where" "$work/master"
  echo -n "MFSM NEW" >"$work/master/metadata.mfs"
  echo "* / rw,alldirs,admin,maproot=0:0" >"$work/exports.cfg"
  printf '%s\n' WORKING_{USER,GROUP}=root "DATA_PATH=$work/master" "EXPORTS_FILENAME=$work/exports.cfg" >"$work/master.cfg"
  mfsmaster -c "$work/master.cfg" start
  for i in 0 1 2; do
    mkdir "$work/chunks$i" "$work/chunkserver$i"
    echo "$work/chunks$i" >"$work/disks$i.cfg"
    printf '%s\n' WORKING_{USER,GROUP}=root "DATA_PATH=$work/chunkserver$i" "HDD_CONF_FILENAME=$work/disks$i.cfg" \
      MASTER_HOST=$host CSSERV_LISTEN_PORT=943$i HDD_FSYNC_BEFORE_CLOSE=1 >"$work/chunkserver$i.cfg"
    mfschunkserver -c "$work/chunkserver$i.cfg" start
  done
  mfsmount "$where" -H $host
  mfssetgoal -r 3 "$where"
  sleep 5 # for the chunk servers to register
}

flags=()
for peer in "${peers[@]}"; do
  trap 'tail -n 20 "$work/$peer.log" >&3' EXIT
  exec 3>&2
  "start_$peer" &>>"$work/$peer.log"
  flags+=(--peer "$peer=$where")
done
trap - EXIT
[[ ${peers[*]} != etcd ]] || flags+=(--peer-faults "$(realpath "$0")")
"$work/forkguard" dev load "$@" "${flags[@]}"
