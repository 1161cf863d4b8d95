#!/usr/bin/env bash
# Bob has edited a large file through his mount, and has yet to close it. Alice sets the first quota, on another directory.
# His edit must be saved. CONTROL=1: the quota comes before he opens the file.
. "$(dirname "$0")/two.bash"
as alice user vouch bob no >/dev/null || exit 2 # or his mount would hear of the quota by vouching for it
as alice mkdir /other && head -c 3M /dev/urandom | as alice put - /f || exit 2
mount_as alice; mount_as bob
py <<'PY'
admin = subprocess.Popen(["sh", "-c", "read go; $FG --home $0/c/users/alice quota set --bytes 1GB /other", T], stdin=subprocess.PIPE)
def set_quota(): admin.communicate(b"\n"); assert admin.returncode == 0
if CONTROL: set_quota()
edit = os.urandom(200_000); his = os.open(B + "/f", os.O_RDWR); os.pwrite(his, edit, 1_500_000); time.sleep(1)
if not CONTROL: set_quota()
try: os.close(his)
except OSError as e: bug("his close fails:", e)
if read(A + "/f")[1_500_000:][:len(edit)] != edit: bug("his edit is lost")
PY
