#!/usr/bin/env bash
# Alice has written a file anew, and keeps it open. Later a background job of Bob's, which holds a lock, rewrites it.
# His version must stay, and her close fail. CONTROL=1: the job runs in the foreground.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/f", b"old\n"); os.mkfifo(T + "/go")
job = subprocess.Popen(["flock", B + "/lock", "sh", "-c", f"(read _ <{T}/go; cp {T}/new {B}/f) {'' if CONTROL else '&'}"], stdout=subprocess.PIPE)
save(T + "/new", b"Bob, later and under the lock\n")
if not CONTROL: job.wait()
fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC); os.write(fd, b"Alice\n")
save(T + "/go", b"\n"); job.communicate()
try: os.close(fd)
except OSError: pass
if b"Bob" not in read(B + "/f"): bug("the file holds", read(B + "/f"))
PY
