#!/usr/bin/env bash
# Another machine removes a file that is open here, and then gives the empty directory readers of its own.
# Writes must go nowhere, and not fail. CONTROL=1 sets no rule.
. "$(dirname "$0")/two.bash"
echo x | as alice put - /d/f || exit 2
mount_as bob
py <<'PY'
def admin(*words): subprocess.run([os.environ["FG"], "--home", T + "/c/users/alice", *words], check=True)
fd = os.open(B + "/d/f", os.O_WRONLY); admin("rm", "/d/f")
if not CONTROL: admin("rule", "set", "/d", "--readers", "alice,bob", "--writers", "alice,bob")
try: os.write(fd, b"y"); os.fsync(fd); os.close(fd)
except OSError as e: bug("a write to a removed file failed:", e)
PY
