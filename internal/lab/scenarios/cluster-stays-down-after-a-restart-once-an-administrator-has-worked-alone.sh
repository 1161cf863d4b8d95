#!/bin/bash
# Three nodes, and an old snapshot. A colleague stops working, and the administrator goes on alone until the epoch of his last vouch has
# been freed. The cluster must work after a restart of all nodes. CONTROL=1: the colleague reads something just before the restart.
# Runs alone: three commands must follow each other within a 32nd of the retention period, or the read brings a seal.
. "$(dirname "$0")/nodes.bash"
found 0 1 2
for n in 0 1 2; do echo 'warm_history = "1s"' >>$T/n$n/node.toml; done
start 0 1 2; ready 0 1 2; enrol bob
ada retention 20s >/dev/null 2>&1 || bug "the retention cannot be set"
save first; ada snapshot add old >/dev/null || bug "no snapshot can be made"
runs() { cat $T/log* | grep -c 'stored cold history'; }
both_work() { echo x | as bob put - /bob && echo x | ada put - /ada && [ $(runs) -ge 3 ]; }
await "some history is cold" both_work
# Nodes keep the epoch of a device's last seal or update. So his last vouch must come later, with a read that needs no seal.
counted() { echo $(($(metric 0 node_saves_total) + $(metric 1 node_saves_total) + $(metric 2 node_saves_total))); }
only_reads() {
  echo x | as bob put - /bob && echo x | ada put - /ada || bug "they cannot save"
  local before=$(counted)
  as bob ls / >/dev/null && [ $(counted) = $before ]
}
await "bob reads without a seal" only_reads
left=$(metric 0 node_epochs)
rounds_beyond() { grep -o 'horizon=[0-9]*' $T/log0 | awk -F= -v left=$left '$2 > left' | wc -l; }
is_freed() { echo x | ada put - /ada && [ $(rounds_beyond) -ge 3 ]; }
await "the colleague's last work has been freed" is_freed
[ -z "$CONTROL" ] || { as bob ls / && ada ls /; } >/dev/null 2>&1 || bug "bob cannot read"
stop 0 1 2; start 0 1 2
began=$SECONDS
for i in 1 2 3; do
  as ada --timeout 100s mkdir /after$i || shows "$((SECONDS - began)) s after a clean restart, save $i gets no answer"
done
[ $((SECONDS - began)) -le 60 ] || shows "three saves took $((SECONDS - began)) s after a clean restart"
all_is_there
fine "the cluster works after $((SECONDS - began)) s"
