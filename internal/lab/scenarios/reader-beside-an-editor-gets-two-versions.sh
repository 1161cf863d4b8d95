#!/bin/bash
# Beside an unsaved edit, a stat must not move an open reader to another machine's rewrite.
# CONTROL=1 leaves the stat out.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(A + "/f", b"0" * 20)
reader = os.open(A + "/f", os.O_RDONLY); editor = os.open(A + "/f", os.O_RDWR); os.write(editor, b"A")
text = os.read(reader, 10)
save(B + "/f", b"B" * 19); save(B + "/f", b"B", "ab")
if not CONTROL: os.stat(A + "/f")
text += os.read(reader, 10)
if text != b"A" + b"0" * 19: bug("one descriptor has read", text)
PY
