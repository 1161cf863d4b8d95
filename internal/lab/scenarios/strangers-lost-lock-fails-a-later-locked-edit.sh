#!/usr/bin/env bash
# A shell keeps a file open, and writes to it only under a lock file. Earlier, an unrelated program on its mount has lost another lock,
# and ended. The shell's write under its own good lock must be saved. CONTROL=1: that program's lock is not lost.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
for name in "lock", "other": save(B + "/" + name, b"")
save(B + "/data", b"owner=nobody\n")
def start(*command):
    p = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE); p.stdout.readline(); return p
shell = start("bash", "-ec", f"exec 3<>{A}/data; echo; read; exec 9<{A}/lock; flock 9; printf owner=alice. >&3; flock -u 9; exec 3>&-")
stranger = start("flock", A + "/other", "sh", "-c", "echo; read x")
if not CONTROL:
    os.kill(int(sys.argv[1]), signal.SIGSTOP)
    subprocess.check_call(["flock", B + "/other", "true"])
    os.kill(int(sys.argv[1]), signal.SIGCONT)
stranger.communicate(b"\n"); subprocess.check_call(["flock", A + "/other", "true"])
with open(B + "/lock") as lock: fcntl.flock(lock, fcntl.LOCK_EX); save(B + "/data", b"owner=bob...", "r+b")
shell.communicate(b"\n")
if read(B + "/data") != b"owner=alice.\n": bug("the file holds", read(B + "/data"), "and the shell's exit code is", shell.returncode)
PY
