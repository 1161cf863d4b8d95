#!/usr/bin/env bash
# A program on Alice's mount has an unsaved rewrite of a file, and Bob saves another. A second program of Alice's then locks
# the file, reads it, changes one field and unlocks. What it saves must be what it read, with that field. CONTROL=1 leaves Bob out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/f", b"count=1 old\n")
writer = subprocess.Popen([sys.executable, "-c", "import sys; f = open(sys.argv[1], 'wb', 0); f.write(b'by alice: count=2\\n'); print(flush=True); input()", A + "/f"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE)
writer.stdout.readline()
if not CONTROL: save(B + "/f", b"count=7 by bob\n")
try:
    fd = os.open(A + "/f", os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)
    seen = os.pread(fd, 99, 0); at = seen.index(b"=") + 1
    os.pwrite(fd, bytes([seen[at] + 1]), at)
    fcntl.flock(fd, fcntl.LOCK_UN); os.close(fd)
except OSError as e: print("the holder was told:", e); writer.communicate(b"\n"); os._exit(0)
saved = read(B + "/f"); writer.communicate(b"\n")
if saved != seen[:at] + bytes([seen[at] + 1]) + seen[at + 1:]: bug("under its lock it read", seen, "and raised the count. The unlock saved", saved)
PY
