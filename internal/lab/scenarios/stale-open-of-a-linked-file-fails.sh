#!/bin/bash
# Bob keeps saving a file with two names. Under --stale, Alice reads it and opens it for writing, by either name. No open may fail.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as bob
mkdir $T/bob/a $T/bob/b && echo first >$T/bob/a/f && ln $T/bob/a/f $T/bob/b/f || exit 2
mount_as alice --stale 2s
python3 - $T/alice $T/bob <<'PY'
import errno, os, random, sys, threading, time
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
alice, bob = sys.argv[1:]
def name(root): return root + random.choice(["/a/f", "/b/f"])
def save(root):
    with open(name(root), "w") as f: f.write(str(time.time()))
def keep_saving():
    while True: save(bob); time.sleep(random.random() * .02)
def keep_reading():
    while True: open(name(alice)).read()
for work in keep_saving, keep_reading: threading.Thread(target=work, daemon=True).start()
end = time.time() + 15
while time.time() < end:
    try: save(alice)
    except OSError as error:
        print(error, flush=True); os._exit(1 if error.errno == errno.ESTALE else 2)
os._exit(0)
PY
