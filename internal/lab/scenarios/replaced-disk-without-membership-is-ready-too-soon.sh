#!/usr/bin/env bash
# Six nodes. The disks of nodes 3 and 5 fail while node 4 is down. Each gets a new disk with its key, its settings and a join line,
# but no "membership". Both must fail /readyz until node 4 has answered, since it may hold the only copy of some blocks.
# CONTROL=1 keeps the membership files.
. "$(dirname "$0")/nodes.bash"
found 0 1 2 3 4 5; start 0 1 2 3 4 5; ready 0 1 2 3 4 5
mkdir $T/files; for i in $(seq 200); do head -c 70K /dev/urandom >$T/files/$i; done
ada put -r $T/files /files >/dev/null 2>&1 || bug "the files cannot be saved"
sleep 4
new_disk() { empty $1; [ -n "$CONTROL" ] || rm $T/n$1/membership; join_line 0 1 2 3 4 5 >>$T/n$1/node.toml; }
stop 5 4 3
new_disk 3; new_disk 5; start 3 5
both_ready() { is_ready 3 && is_ready 5; }
if within 25 both_ready; then
  echo "nodes 3 and 5 pass /readyz while node 4 is down"
else
  echo "they wait for node 4"; start 4; ready 3 4 5; stop 4
fi
new_disk 4; start 4; ready 4
ada cluster lost >$T/lost 2>&1 || { head -n 3 $T/lost; shows "$(grep -c ^/files $T/lost) of 200 files are lost, though the last disk was replaced only after all other nodes passed /readyz"; }
fine "nothing is lost"
