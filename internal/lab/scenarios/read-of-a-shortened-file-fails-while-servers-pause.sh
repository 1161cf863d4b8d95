#!/bin/bash
# A program rewrites a file and reads it back, while the servers pause and a mkdir in the root waits for them. The read must succeed.
# CONTROL=1: the mkdir is in another directory. SHARED=1: no mkdir, but --allow-other.
. "$(dirname "$0")/two.bash"
mount_as alice ${SHARED:+--allow-other}
py $(cat $C/nodes/*/pid) <<'PY'
def tell(what):
    for pid in sys.argv[1:]: os.kill(int(pid), what)
os.mkdir(A + "/d"); os.mkdir(A + "/e"); save(A + "/d/f", b"old text\n" * 1000)
other = os.open(A + "/e" if CONTROL else A, os.O_RDONLY)
fd = os.open(A + "/d/f", os.O_RDWR | os.O_TRUNC); os.write(fd, b"new text\n")
tell(signal.SIGSTOP); resume = threading.Timer(3, tell, [signal.SIGCONT]); resume.start()
if not os.environ.get("SHARED"): threading.Thread(target=lambda: os.mkdir("new", dir_fd=other)).start()
time.sleep(.2)
try: got = os.pread(fd, 100, 0)
except OSError as e: got = e
resume.join()
if got != b"new text\n": bug("a read of the program's own bytes gave:", got)
PY
