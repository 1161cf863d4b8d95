#!/usr/bin/env bash
# What was deleted on one side is so on the other, wherever a sync is stopped.
# Alice deletes a tree. Bob's machine, whose folder is on Btrfs, loses power while his sync removes it there. His next sync takes some of
# its files for edits, and saves them again for everybody, under their old names or as conflicts. Bob has changed nothing.
# It needs mkfs.btrfs, and a kernel that can halt Btrfs (6.19). CONTROL=1: the sync is only killed.
. "$(dirname "$0")/disk.bash"; up; new_disk 400M btrfs
mv $C/users/bob $D/home && ln -s $D/home $C/users/bob || exit 2
for d in $(seq 20); do mkdir -p $T/tree/$d/sub && for f in $(seq 15); do echo $d $f >$T/tree/$d/sub/$f; done; done
for round in $(seq 40); do
  as alice put -r $T/tree /team/old && as bob sync $D/folder /team && sync -f $D && as alice rm -r /team/old || exit 2
  background bob $T/log sync $D/folder /team
  python3 - $D $LAST $round "$CONTROL" <<'P' || exit 2
import fcntl, os, struct, sys, time
disk, began = os.open(sys.argv[1], os.O_RDONLY), time.time()
assert os.fstat(disk).st_dev != os.stat(sys.argv[1] + "/..").st_dev
while os.path.exists(sys.argv[1] + "/folder/old") and time.time() < began + 20: pass
time.sleep(int(sys.argv[3]) % 10 * .004)
if not sys.argv[4]: fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))
P
  ours $LAST && kill -9 $LAST 2>/dev/null
  await 20 umount $D && mount -o loop $T/image $D || exit 2
  as bob sync $D/folder /team 2>&1 | tail -2
  back=$(as alice ls /team | wc -l)
  [ $back = 0 ] || wrong "in round $round, the sync after the power cut has saved deleted files again; /team has" $(as alice ls /team | head -3)
done
