#!/usr/bin/env bash
# A job streams a large file to a slow reader. Meanwhile the cluster grows from three nodes to eight, and node 0 is retired and stopped.
# The read must learn of the new nodes, and end well. CONTROL=1 keeps node 0.
. "$(dirname "$0")/nodes.bash"
found 0 1 2; start 0 1 2; ready 0 1 2
head -c 200M /dev/urandom >$T/f
ada mkdir /d && ada put $T/f /d/f 2>/dev/null && token=$(ada token create --unattended --shared-keys --read-only /d 2>/dev/null) || bug "no file or no token"
for j in 1 2 3; do
  ( FORKGUARD_TOKEN=$token "$FG" --home $T/job$j --timeout 60s cat /d/f 2>$T/said$j |
      { dd bs=1000 count=1 iflag=fullblock 2>/dev/null; touch $T/began$j; until [ -e $T/go ] || [ ! -d $T ]; do sleep .2; done; cat; } | cmp -s - $T/f
    echo $? >$T/code$j ) &
  readers="$readers $!"
  await "the read begins" test -e $T/began$j
done
for n in 3 4 5 6 7; do add $n; start $n; done; ready 3 4 5 6 7
if [ -z "$CONTROL" ]; then ada node remove 0 || bug "node 0 cannot be removed"; stop 0; fi
sleep 10; ready 1 2 3 4 5 6 7
touch $T/go; wait $readers
ada cat /d/f | cmp - $T/f || bug "a new command cannot read the file either"
failed=$(cat $T/code? | grep -vc '^0$')
[ $failed = 0 ] || { cat $T/said?; shows "$failed of 3 reads failed on a healthy cluster, though a new command reads the file"; }
fine "all reads ended well"
