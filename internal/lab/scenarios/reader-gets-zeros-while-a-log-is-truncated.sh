#!/bin/bash
# Bob appends to a log, while one program on Alice's mount truncates it now and then, and others read it. No read may return zeros.
# CONTROL=1: the file gets a chmod instead.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import multiprocessing, random
forks = multiprocessing.get_context("fork"); zeros = forks.Value("i"); end = time.time() + 30
def append(): save(B + "/log", b"x" * 40, "ab"); time.sleep(random.random() * .02)
def cut(): time.sleep(random.random() * .05); os.chmod(A + "/log", 0o644) if CONTROL else os.truncate(A + "/log", 0)
def look():
    time.sleep(.001)
    try: count = read(A + "/log").count(b"\0")
    except OSError: return
    if count: zeros.value = count
def repeat(step):
    while time.time() < end and not zeros.value: step()
append(); workers = [forks.Process(target=repeat, args=[step]) for step in (append, cut, look, look)]
for w in workers: w.start()
for w in workers: w.join()
if zeros.value: bug("a read returned", zeros.value, "zeros from a file that never held one")
assert not any(w.exitcode for w in workers)
PY
