#!/usr/bin/env bash
# One of a node's two further disks hangs while a purge reaches it. The disk is taken out of use, and the
# node passes /readyz. But it makes no round of repair while that disk hangs, so any other node that is restarted never passes
# /readyz. With SWEEP=1, an ordinary round of garbage collection takes the purge's place.
# Needs a loop device and fsfreeze. CONTROL=1 has the same hang, but the purge or the sweep comes once the disk is out.
. "$(dirname "$0")/lib.bash"
found 0 1 2
real_disk $T/a; tmpfs $T/b 400M; give_disks 0 $T/a $T/b
start 0 1 2; ready 0 1 2
for i in $(seq 16); do save secret; done # some version is on each disk
erase() {
  must ada rm /secret
  if [ -z "$SWEEP" ]; then
    must ada purge --yes /secret
    await "node 1 erases" grep -q "erased purged" $T/log1
  else
    must ada retention 5s
    has_swept() { ada ls / >/dev/null; grep -q "collected garbage.* blocks=[1-9]" $T/log1; }
    await "node 1 sweeps" has_swept
  fi
  sleep 3
}
goes_out() {
  for i in $(seq 16); do save file$i; done
  await "the disk is taken out of use" has 0 node_block_disks_out -eq 1
  ready 0
}
hang
if [ -z "$CONTROL" ]; then erase; goes_out; else goes_out; erase; fi
stop 1; start 1
if ! within 90 is_ready 1; then
  ada cluster status
  is_ready 0 && shows "node 0 passes /readyz, but node 1 does not, 90 s after a restart: $(curl -s --noproxy '*' 127.0.0.1:7501/readyz)"
  broken "node 0 is not ready"
fi
fine "the other node is ready again"
