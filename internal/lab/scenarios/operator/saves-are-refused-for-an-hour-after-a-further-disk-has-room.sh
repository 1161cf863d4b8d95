#!/usr/bin/env bash
# Nodes with a further disk fill up, so blocks go to data/ until that is down to its reserve. The operator removes
# files, as the runbook ForkguardDiskFull says, and the further disks are nearly empty again. But the blocks stay in data/, the ledger
# soon takes it under its reserve, and every save is refused for lack of space. That lasts for up to an hour, or until a restart.
# CONTROL=1 gives each node one disk of the same size in all.
. "$(dirname "$0")/lib.bash"
found 0 1 2
for n in 0 1 2; do
  if [ -z "$CONTROL" ]; then tmpfs $T/n$n/data 300M; tmpfs $T/disk$n 300M; give_disks $n $T/disk$n; else tmpfs $T/n$n/data 600M; fi
done
start 0 1 2; ready 0 1 2
must ada retention 5s; must ada mkdir /old; must ada mkdir /new
for i in $(seq 12); do head -c 20M /dev/urandom | must ada put - /old/$i; done
for size in 20M 1M; do while i=$((i + 1)); head -c $size /dev/urandom | ada put - /new/$i 2>/dev/null; do :; done; done

must ada rm -r /old
room() { df -m --output=avail $T/n$1/data $T/disk$1 2>/dev/null | awk '{ sum += $1 } END { print sum }'; }
has_room() { ada ls / >/dev/null; for n in 0 1 2; do [ $(room $n) -gt 250 ] || return; done; }
await "the removed files are freed" has_room
must ada retention 30d
mkdir $T/empty; (cd $T/empty; seq 2000 | xargs touch)
puts() { ada put -r $T/empty /new/tree$i >/dev/null 2>$T/error; }
for i in $(seq 20); do
  within 60 puts && continue
  grep -q "no space" $T/error || { cat $T/error; broken "a save fails for another reason"; }
  ada cluster status
  shows "with $(room 0) MB of 600 free on each node, saves have failed for a minute: $(tail -1 $T/error)"
done
fine "saves go on"
