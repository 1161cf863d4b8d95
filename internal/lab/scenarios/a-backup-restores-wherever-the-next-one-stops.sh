#!/usr/bin/env bash
# B61, B62. A folder holds a good backup. The next one is killed at one system call after another, or finds its disk full at one
# size after another. Each time the folder must restore with no block missing, and a further backup into it must succeed.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
backup=("$FG" node backup --genesis $C/genesis $C/nodes/0)
head -c 500K /dev/urandom | tee $T/kept | as bob put - /kept && "${backup[@]}" $T/good >/dev/null || exit 2
head -c 3M /dev/urandom | as bob put - /later || exit 2
mkdir $T/stopped $T/small

# keep FOLDER NAME: a copy is to be restored, and the folder itself takes another backup.
keep() {
  cp -a $1 $T/stopped/$2
  "${backup[@]}" $1 >/dev/null || { echo "no backup succeeds after $2"; exit 1; }
  rm -r $1
}
for call in renameat unlinkat fsync fdatasync pwrite64; do
  for n in 1 2 3 5 8; do
    cp -a $T/good $T/next
    { strace -f -o /dev/null -e trace=$call -e inject=$call:signal=KILL:when=$n "${backup[@]}" $T/next; } >/dev/null 2>&1 || killed=yes
    keep $T/next kill-at-$call-$n
  done
done
mount -t tmpfs small $T/small || exit 2
MOUNTS=$T/small
for room in 0 4 16 64 256 1024 2048 3072; do
  cp -a $T/good $T/small/next && mount -o remount,size=$(($(df --output=used $T/small | tail -1) + room))k $T/small || exit 2
  timeout 60 "${backup[@]}" $T/small/next >/dev/null 2>&1
  case $? in 0) ;; 124) echo "with $room KB of room the backup hangs"; exit 1 ;; *) filled=yes ;; esac
  mount -o remount,size=1g $T/small || exit 2
  keep $T/small/next full-after-$room-KB
done
[ -n "$killed" ] && [ -n "$filled" ] || exit 2

"$FG" dev down $C >/dev/null 2>&1
for folder in $T/stopped/*; do
  rm -r $C/nodes/0/data
  "$FG" node restore --genesis $C/genesis $C/nodes/0 $folder >/dev/null 2>$T/err && ! grep -q warning $T/err ||
    { echo "after ${folder##*/} the restore says: $(cat $T/err)"; exit 1; }
done
"$FG" dev up $C >/dev/null 2>&1 || exit 2
as carol cat /kept | cmp - $T/kept || { echo "the restored cluster lacks the file"; exit 1; }
