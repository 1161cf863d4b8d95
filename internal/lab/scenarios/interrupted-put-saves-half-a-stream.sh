#!/usr/bin/env bash
# Ctrl-C goes to all of "producer | forkguard put - /f". The part that was produced must not replace /f.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
python3 - "$FG" $C/users/bob <<'END'
import os, signal, subprocess as sp, sys, time
sys.excepthook = lambda *e: (sys.__excepthook__(*e), os._exit(2))
signal.signal(signal.SIGINT, signal.default_int_handler) # so that children do not ignore it
forkguard = [sys.argv[1], "--home", sys.argv[2], "--timeout", "120s"]
sp.run(forkguard + ["put", "-", "/f"], input=b"the good file", check=True)
for attempt in range(40):
    producer = sp.Popen(["sh", "-c", "echo half; exec sleep 100"], stdout=sp.PIPE, process_group=0)
    put = sp.Popen(forkguard + ["put", "-", "/f"], stdin=producer.stdout, stderr=sp.DEVNULL, process_group=producer.pid)
    producer.stdout.close()
    time.sleep(.3)
    os.killpg(producer.pid, signal.SIGINT)
    put.wait(); producer.kill(); producer.wait()
    if sp.run(forkguard + ["cat", "/f"], capture_output=True, check=True).stdout != b"the good file":
        print("BUG: the file was replaced at attempt", attempt)
        sys.exit(1)
END
