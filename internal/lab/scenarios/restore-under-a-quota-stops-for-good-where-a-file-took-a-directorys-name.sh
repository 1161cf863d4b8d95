#!/usr/bin/env bash
# A snapshot of /q fits its quota. Since then a file has been removed, another renamed and edited, and a file has taken the name
# of a directory. "restore" must succeed, since its result fits. CONTROL=1: the new file has a name of its own.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mkdir -p $T/q/{many,out}
head -c 600K /dev/urandom >$T/q/data
for i in $(seq 300); do echo $i >$T/q/many/$i; done
echo work >$T/q/notes
as alice put -r $T/q /q >/dev/null 2>&1 && as alice quota set --bytes 1MiB /q && as alice snapshot add good >/dev/null || exit 2
as alice rm -r /q/data /q/many /q/out && as alice mv /q/notes /q/notes2 && echo more work | as alice put - /q/notes2 || exit 2
head -c 600K /dev/urandom | as alice put - /q/out${CONTROL:+2} || exit 2
for _ in 1 2 3; do
  as alice restore --at good /q || continue
  as alice get -r /q $T/got >/dev/null 2>&1 && diff -r $T/q $T/got && exit 0
done
echo "BUG: the snapshot fits the quota, but three restores failed, and /q now holds only: $(as alice ls /q | xargs)"; exit 1
