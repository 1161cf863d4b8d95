#!/usr/bin/env bash
# Six programs on a lone --writeback mount write, append to, rename and stat two names.
# With no fault and no other machine, no call may fail with EIO. CONTROL=1: nobody renames.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C >/dev/null 2>&1 || exit 2
mount_as alice --writeback; mkdir $T/alice/d || exit 2
python3 - $T/alice/d $T/failed <<'PY' || exit 2
import errno, multiprocessing, os, random, sys, time
D, failed = sys.argv[1:]; control = os.environ.get("CONTROL") == "1"; began = time.time(); end = began + (60 if control else 200)
def work(seed):
    r = random.Random(seed); name = lambda: D + "/" + r.choice("ab")
    while time.time() < end and not os.path.exists(failed):
        op = call = r.choice(["rewrite", "append", "stat"] + ([] if control else ["rename"]))
        try:
            if op == "rename": os.rename(name(), name())
            elif op == "stat": os.stat(name())
            else:
                call = "open"; fd = os.open(name(), os.O_WRONLY | os.O_CREAT | (os.O_APPEND if op == "append" else os.O_TRUNC))
                try: call = "write"; os.write(fd, b"line\n"); call = "close"
                finally: os.close(fd)
        except OSError as e:
            if e.errno == errno.EIO: print(f"after {time.time() - began:.0f} s, {call}", file=open(failed, "w"), flush=True)
with multiprocessing.get_context("fork").Pool(6) as pool: pool.map(work, range(6), 1)
PY
[ -e $T/failed ] || exit 0
echo "on a lone mount with no fault, $(cat $T/failed) failed with EIO: $(grep -om1 'error=.*' $T/alice.log)"; exit 1
