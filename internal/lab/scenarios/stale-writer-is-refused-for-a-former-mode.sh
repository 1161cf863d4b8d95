#!/usr/bin/env bash
# Another machine opens up a directory and a file. Another user's writes on a --stale mount must not be refused for their old modes.
. "$(dirname "$0")/two.bash"
chmod 755 $T; mount_as alice; mkdir -m 700 $T/alice/d && install -m 600 /dev/null $T/alice/f || exit 2; mount_as bob --stale 10s --allow-other
py <<'PY'
for name, written in ("/d", "/d/new"), ("/f", "/f"):
    time.sleep(.2)  # A view is taken only after a pause in updates.
    os.stat(B + name); os.chmod(A + name, 0o777)
    os.seteuid(1234)
    try: save(B + written, b"new", "ab")
    except PermissionError: os.seteuid(0); bug("the write to", written, "was refused")
    os.seteuid(0)
PY
