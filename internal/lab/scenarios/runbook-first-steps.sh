#!/bin/bash
# "A cluster" in docs/operating.md, with the page's own commands for the nodes. Also, every alert has a runbook, and a scenario that follows it.
. "$(dirname "$0")/rebuild.bash"
here=$(dirname "$0")
for alert in $(sed -n 's/.*- alert: //p' $here/../../../deploy/alerts.yml); do
  grep -qx "### $alert" $here/../../../docs/operating.md || bug "$alert has no runbook"
  grep -q "^#.*\b$alert\b" $here/runbook-*.sh || bug "no scenario follows $alert"
done

for n in 0 1 2; do
  ADDR=127.0.0.1:740$n from_page 'node init' $n >>$T/node-names.txt || bug "node $n cannot be made"
done
ada found --user ada -o $T/genesis $(cat $T/node-names.txt) || bug "the file system cannot be founded"
for n in 0 1 2; do cp $T/genesis $T/n$n; (EXEC=exec from_page 'node run' $n 2>$T/log$n) & PIDS="$PIDS $!"; done
save first; all_is_there
[ $(ada cluster status | grep -c ' ready ') -ge 2 ] || bug "cluster status shows no working cluster"
