#!/usr/bin/env bash
# Alice edits a file in place, and Bob edits another part under a lock. Alice writes again, and runs "sync FILE".
# Her writes must then outlast a kill of her mount. CONTROL=1 leaves Bob out.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(B + "/f", b"0123456789")
writer = subprocess.Popen([sys.executable, "-c", "import sys\nf = open(sys.argv[1], 'r+b', 0)\nfor _ in sys.stdin: f.write(b'A'); print(flush=True)", A + "/f"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
def write(): writer.stdin.write(b"\n"); writer.stdout.readline()
write()
if not CONTROL:
    fd = os.open(B + "/f", os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX); os.pwrite(fd, b"B", 9); fcntl.flock(fd, fcntl.LOCK_UN); os.close(fd)
write()
if subprocess.run(["sync", A + "/f"]).returncode: os._exit(0)
shown = read(A + "/f"); os.kill(int(sys.argv[1]), signal.SIGKILL)
if not read(B + "/f").startswith(b"AA"): bug("sync succeeded. Her own mount showed", shown, "and the servers have", read(B + "/f"))
PY
