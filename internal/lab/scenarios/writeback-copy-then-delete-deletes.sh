#!/bin/bash
# Alice copies some files under --writeback, and loses the lease before they are saved. Then she removes the originals
# with rm -r, and with forkguard's mv and rm. The documents say that "copy, then delete" cannot lose its first half: each file must stay in one place.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice --writeback; ALICE=${PIDS##* }; mount_as bob
mkdir $T/bob/from $T/bob/to; for i in $(seq 10); do echo "file $i" >$T/bob/from/$i; done; sleep 2.5
cat $T/alice/from/* >/dev/null
NODES=$(cat $C/nodes/*/pid)
PYTHONPATH=$(dirname "$0") python3 -B - $T/alice $T/bob $ALICE $NODES <<'PY' || exit 2
import os, signal, sys, threading, time
from calls import defer_and_send
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
alice, bob, pid, nodes = sys.argv[1], sys.argv[2], int(sys.argv[3]), list(map(int, sys.argv[4:]))
def save(path, text):
    with open(path, "w") as f: f.write(text)
texts = {name: open(alice + "/from/" + name).read() for name in os.listdir(alice + "/from")}
for i in range(20): save(alice + "/to/warm", "x"); os.listdir(alice + "/to"); time.sleep(.02)
os.fsync(os.open(alice + "/to", os.O_RDONLY))
# The nodes hesitate, so that the copies are still queued when her machine is paused.
for node in nodes: os.kill(node, signal.SIGSTOP)
threading.Timer(3, lambda: [os.kill(node, signal.SIGCONT) for node in nodes]).start()
defer_and_send(lambda: save(alice + "/to/first", "on its way")); save(alice + "/to/other", "contested")
for name, text in texts.items(): save(alice + "/to/" + name, text)
os.kill(pid, signal.SIGSTOP)
for node in nodes: os.kill(node, signal.SIGCONT)
save(bob + "/to/other", "Bob's")
os.kill(pid, signal.SIGCONT); time.sleep(3)
PY
grep -q 'writeback failed' $T/alice.log || { echo "no change was lost"; exit 2; }
rm -r $T/alice/from; as alice mv /from /moved; as alice rm -r /from; sync $T/alice 2>/dev/null
lost=0; for i in $(seq 10); do [ -s $T/bob/from/$i -o -s $T/bob/to/$i ] || lost=$((lost + 1)); done
echo "$lost of 10 files are in neither directory"; [ $lost = 0 ]
