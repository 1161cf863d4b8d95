#!/bin/bash
# Alice appends records, in one writev of 300 buffers each: with O_SYNC, and then while another program keeps looking at the file.
# Bob appends short lines, and such records too. None may land inside another. CONTROL=1: 200 buffers.
# See journal/bugs/anothers-append-lands-inside-one-writev.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
size = 200 if CONTROL else 300
def record(fd, letter): assert os.writev(fd, [letter] * (size - 1) + [b"\n"]) == size
def line(name): save(B + name, b"bob\n", "ab")
def bobs_record(name): fd = os.open(B + name, os.O_WRONLY | os.O_APPEND | os.O_SYNC); record(fd, b"b"); os.close(fd)
def look(name): os.stat(A + name); save(A + name, b"", "ab")
for name, flags, others in ("/sync", os.O_SYNC, [line]), ("/both", os.O_SYNC, [line, bobs_record]), ("/looked-at", 0, [line, look]):
    save(A + name, b"bob\n"); reader = os.open(A + name, os.O_RDONLY); done = threading.Event()
    def repeat(step):
        while not done.wait(0 if step == look else .005): step(name)
    threads = [threading.Thread(target=repeat, args=[step]) for step in others]
    for thread in threads: thread.start()
    fd = os.open(A + name, os.O_WRONLY | os.O_APPEND | flags)
    for _ in range(60): record(fd, b"a")
    os.close(fd); done.set()
    for thread in threads: thread.join()
    lines = read(B + name).splitlines(); whole = lines.count(b"a" * (size - 1))
    if whole != 60: bug(name, 60 - whole, "of 60 records have another machine's bytes inside")
    if set(lines) - {b"bob", b"a" * (size - 1), b"b" * (size - 1)}: bug(name, "a record of Bob's is torn")
PY
