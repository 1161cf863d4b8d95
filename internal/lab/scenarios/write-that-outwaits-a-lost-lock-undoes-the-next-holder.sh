#!/usr/bin/env bash
# A job has lost its lock, and Bob has rewritten the file under it. The job's worker, which is not its descendant, writes
# three bytes, and waits. The job ends. The rest of Bob's text must stay, or a call fail. CONTROL=1: the worker writes before the loss.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(A + "/data", b"old old old\n")
job = subprocess.Popen(["flock", A + "/lock", "sh", "-c", "echo; read _"], stdin=subprocess.PIPE, stdout=subprocess.PIPE); job.stdout.readline()
worker = subprocess.Popen([sys.executable, "-uc", f"import os; fd = os.open('{A}/data', os.O_RDWR); print(); input(); os.write(fd, b'NEW'); print(); input(); os.close(fd)"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
worker.stdout.readline()
if CONTROL: worker.stdin.write(b"\n"); worker.stdout.readline()
os.kill(int(sys.argv[1]), signal.SIGSTOP)
subprocess.check_call(["flock", B + "/lock", "sh", "-c", f"echo bob bob bob bob >{B}/data"])
os.kill(int(sys.argv[1]), signal.SIGCONT)
while b"the lock of" not in subprocess.run([os.environ["FG"], "--home", T + "/c/users/alice", "status"], stdout=subprocess.PIPE).stdout: time.sleep(.1)
if not CONTROL: worker.stdin.write(b"\n"); time.sleep(1)
job.communicate(b"\n"); worker.communicate(b"\n")
if not read(B + "/data").endswith(b" bob bob bob\n"): bug("the worker exited with", worker.returncode, "and the file holds", read(B + "/data"))
PY
