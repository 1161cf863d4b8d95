#!/bin/bash
# Two machines append to a log. One empties it now and then, and the other reads it through a descriptor
# from when the file had a text, and nobody had ever appended to it. No read may fail.
# See journal/bugs/reader-of-a-shrinking-log-gets-eio.md.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import multiprocessing, random
forks = multiprocessing.get_context("fork"); wrong = forks.Value("i"); end = time.time() + 20
os.mkdir(A + "/d"); save(A + "/d/log", b"heading"); early = os.open(A + "/d/log", os.O_RDONLY); logger = os.open(A + "/d/log", os.O_WRONLY | os.O_APPEND)
def keep_logging(_): os.write(logger, b"x" * random.choice([10, 300, 5000])); time.sleep(random.random() * .005)
def append(log): save(log, b"x" * random.choice([10, 300, 5000]), "ab"); time.sleep(random.random() * .005)
def cut(log): time.sleep(random.random() * .1); save(log, b"")
def look(log):
    time.sleep(.001)
    try:
        if b"\0" in os.pread(early, 1 << 20, 0): wrong.value = 1
    except OSError: wrong.value = 1
def repeat(step, root):
    while time.time() < end and not wrong.value: step(root + "/d/log")
workers = [forks.Process(target=repeat, args=work) for work in ((keep_logging, A), (keep_logging, A), (append, B), (cut, B), (look, A), (look, A))]
for w in workers: w.start()
for w in workers: w.join()
if wrong.value: bug("a read failed, or returned zeros")
assert not any(w.exitcode for w in workers)
PY
