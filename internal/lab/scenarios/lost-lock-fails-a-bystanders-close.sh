#!/bin/bash
# One program on Alice's mount loses a lock while another, which has nothing to do with that, is writing a file.
# Those writes must be saved. See journal/bugs/a-lost-lock-drops-a-bystanders-writes.md.
# Open bug: expected to fail.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
holder = subprocess.Popen(["flock", A + "/lock", "sh", "-c", "echo; read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE); holder.stdout.readline()
fd = os.open(A + "/work", os.O_WRONLY | os.O_CREAT | os.O_EXCL); os.write(fd, b"a day's work")
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/lock") as f: fcntl.flock(f, fcntl.LOCK_EX)
os.kill(int(sys.argv[1]), signal.SIGCONT); holder.communicate(b"\n")
try: os.close(fd); places = [B + "/work"]
except OSError: places = []
if b"a day's work" not in map(read, places): bug("the other program's writes were dropped")
PY
