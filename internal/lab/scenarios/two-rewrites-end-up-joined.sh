#!/bin/bash
# Alice is writing a new file. Bob creates it too, and then appends a line. The file must not end up with both of their texts.
# CONTROL=1: Bob does not append.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
fd = os.open(A + "/f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(fd, b"alice's header\n")
save(B + "/f", b"bob's header\n")
if not CONTROL: save(B + "/f", b"a line\n", "ab")
try: os.close(fd)
except OSError: pass
if read(B + "/f").count(b"header") != 1: bug("two rewrites were joined:", read(B + "/f"))
PY
