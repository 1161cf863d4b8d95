#!/usr/bin/env bash
# A job has lost its lock. A stranger runs "echo x >>log". A second later the job logs a last line there, and ends.
# The stranger's line must be saved, or its command fail. CONTROL=1: the job logs nothing.
. "$(dirname "$0")/two.bash"
mount_as alice; ALICE=${PIDS##* }; mount_as bob
py $ALICE <<'PY'
save(A + "/log", b"1\n"); last = "" if CONTROL else f"; echo done >>{A}/log"
holder = subprocess.Popen(["flock", A + "/lock", "sh", "-c", "echo; read _" + last], stdin=subprocess.PIPE, stdout=subprocess.PIPE); holder.stdout.readline()
os.kill(int(sys.argv[1]), signal.SIGSTOP)
with open(B + "/lock") as f: fcntl.flock(f, fcntl.LOCK_EX)
os.kill(int(sys.argv[1]), signal.SIGCONT)
while b"the lock of" not in subprocess.run([os.environ["FG"], "--home", T + "/c/users/alice", "status"], stdout=subprocess.PIPE).stdout: time.sleep(.1)
stranger = subprocess.Popen(["bash", "-c", f"echo x >>{A}/log"]); time.sleep(1)
began = time.time(); holder.communicate(b"\n")
if stranger.wait() == 0 and b"x" not in read(B + "/log"): bug("the job took %.0f s to end. echo exited with 0, and its line is gone" % (time.time() - began))
PY
