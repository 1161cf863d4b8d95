#!/usr/bin/env bash
# --watch syncs every second, or pauses ten times as long as an idle run takes, and waits out a lost network.
# The node is silent for 15 s, which is less than --timeout. Once it is back, the watch syncs nothing in either direction for
# some 140 s, and says nothing, though an idle run takes a few ms. After a longer outage it goes on within a second.
# CONTROL=1: there is no outage.
. "$(dirname "$0")/lib.bash"; up
mkdir $T/folder && echo one >$T/folder/plan || exit 2
background bob $T/watch.log sync --watch -v $T/folder /team
await 20 grep -q 'in step' $T/watch.log && sleep 2 || exit 2
node=$(cat $C/nodes/0/pid); ours $node || exit 2
[ -n "$CONTROL" ] || { kill -STOP $node; sleep 15; kill -CONT $node; }
await 30 as alice stat /team/plan && sleep 8 || exit 2
echo two >$T/folder/plan; began=$SECONDS
is_saved() { as alice cat /team/plan | grep -q two; }
for _ in $(seq 200); do is_saved && break; sleep 1; done
cat $T/watch.log
[ $((SECONDS - began)) -le 20 ] || wrong "with the servers answering, the watch took $((SECONDS - began)) s to send an edit"
