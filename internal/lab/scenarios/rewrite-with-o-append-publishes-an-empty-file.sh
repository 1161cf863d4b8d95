#!/bin/bash
# A quota refuses a rewrite that was opened with O_TRUNC and O_APPEND. The old version must stay.
# CONTROL=1 leaves O_APPEND out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob; mkdir $T/alice/q && as alice quota set --bytes 1000 /q >/dev/null || exit 2
py <<'PY'
save(A + "/q/f", b"good")
fd = os.open(A + "/q/f", os.O_WRONLY | os.O_TRUNC | (0 if CONTROL else os.O_APPEND))
try: os.write(fd, b"x" * 5000); os.close(fd)
except OSError as e: assert e.errno == errno.EDQUOT
else: assert False, "the quota refused nothing"
if read(B + "/q/f") != b"good": bug("after a refused rewrite the file holds", read(B + "/q/f"))
PY
