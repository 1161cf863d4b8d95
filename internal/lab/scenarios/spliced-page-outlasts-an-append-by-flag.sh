#!/usr/bin/env bash
# A follower splices a log through the kernel's pages. Bob appends without a pause, and a program of Alice's
# does with RWF_APPEND. None of her writes may fail: Linux 6.18 spoils the page of one that does, and the pipe's reader gets ENODATA or EIO.
# See journal/bugs/a-failed-write-spoiled-a-spliced-page.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import random
save(A + "/f", b"old."); follower = os.open(A + "/f", os.O_RDONLY); writer = os.open(A + "/f", os.O_RDWR)
out, into = os.pipe(); end = time.monotonic() + 8; copy, refusals, appended = [], [], []
def bob(): save(B + "/f", b"B" * random.randrange(1, 30), "ab")
def alice():
    time.sleep(random.choice([0, .002, .01]))
    try: appended.append(os.pwritev(writer, [b"a" * random.randrange(1, 30)], 0, os.RWF_APPEND))
    except OSError as e: refusals.append(e)
def follow():
    try: size = os.splice(follower, into, 4096); time.sleep(.005); copy.append(os.read(out, size))
    except OSError as e: bug("the follower:", e, "after", len(refusals), "refused writes")
def repeat(step):
    while time.monotonic() < end: step()
threads = [threading.Thread(target=repeat, args=[step]) for step in (bob, alice, follow, lambda: os.fstat(follower))]
for t in threads: t.start()
for t in threads: t.join()
os.close(writer); log = read(B + "/f")
if refusals: bug(len(refusals), "writes were refused:", refusals[0])
if log.count(b"a") != sum(appended): bug("the log has", log.count(b"a"), "of her", sum(appended), "bytes")
if not log.startswith(b"".join(copy)): bug("the follower has read other bytes than the log has")
PY
