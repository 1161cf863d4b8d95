#!/usr/bin/env bash
# A file that does not fit on the home's disk must fail, give its room back, and leave the mount working.
[ -n "$FG_NS" ] || FG_NS=1 exec unshare -m bash "$0" "$@"
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir $T/disk; mount -t tmpfs -o size=24m none $T/disk || exit 2; MOUNTS=$T/disk
mv $C/users/alice $T/disk/ && ln -s $T/disk/alice $C/users/alice
mount_as alice; head -c 40M /dev/urandom >$T/large; head -c 4M $T/large >$T/fits
for try in $(seq 12); do # Whether the journal needs another page depends on where it ends.
  timeout -s KILL 60 cp $T/large $T/alice/large$try 2>$T/told
  grep -q 'No space' $T/told || { echo "copy $try was not told that the disk is full: $(cat $T/told)"; exit 1; }
done
for _ in $(seq 50); do timeout -s KILL 60 cp $T/fits $T/alice/fits && break; sleep .1; done # Room is freed in the background.
as bob cat /fits | cmp - $T/fits || exit 1
