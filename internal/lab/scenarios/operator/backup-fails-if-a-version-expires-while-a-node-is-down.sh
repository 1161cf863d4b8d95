#!/usr/bin/env bash
# A backup of a working cluster fails, and writes no ledger, if an old version expires while it runs and any one node is down,
# or has a further disk out (DISK=1). Versions expire in each daily round, and a large backup takes hours. Here it is paused instead.
# CONTROL=1 keeps all nodes up.
. "$(dirname "$0")/lib.bash"
found 0 1 2
[ -z "$DISK" ] || { tmpfs $T/disk 1G; give_disks 2 $T/disk; }
start 0 1 2; ready 0 1 2
save large 200M
for i in 1 2 3; do save small; done
if [ -z "$CONTROL" ]; then
  if [ -z "$DISK" ]; then stop 2; else umount -l $T/disk; await "the disk is out" has 2 node_block_disks_out -eq 1; ready 2; fi
fi
"$FG" node backup $T/n0 $T/backup >$T/result 2>&1 & backup=$!; PIDS="$PIDS $!"
for _ in $(seq 6000); do compgen -G "$T/backup/blocks/*.pack1" >/dev/null && break; sleep .005; done
kill -STOP $backup; [ ! -d $T/backup/ledger ] || broken "the backup was too quick"
must ada retention 5s
have_freed() { ada ls / >/dev/null; for n in 0 1 $([ -z "$CONTROL$DISK" ] || echo 2); do grep -q "collected garbage.* blocks=[1-9]" $T/log$n || return; done; }
await "the old versions are freed" have_freed
must ada retention 30d
kill -CONT $backup
wait $backup && fine "the backup is made"
must ada check
[ ! -d $T/backup/ledger ] || shows "the backup says that it is incomplete: $(tail -1 $T/result)"
shows "the cluster works and has lost nothing, but there is no backup: $(tail -1 $T/result)"
