#!/usr/bin/env bash
# Two machines take turns by something that no mount sees. Alice marks a file through a descriptor from before Bob's confirmed step.
# His step must stay, her close must fail, and her bytes must be kept, also if her file was empty when she opened it, or she has lengthened it first.
. "$(dirname "$0")/two.bash"
as alice user vouch alice no >/dev/null || exit 2 # or her mount would hear of his step by vouching for it
mount_as alice; mount_as bob
py <<'PY'
import glob
for name, old in ("plain", b"0."), ("empty", b""), ("lengthened", b"0."):
    hers, his = f"{A}/{name}", f"{B}/{name}"
    save(his, old); kept = os.open(hers, os.O_RDWR)
    if name == "lengthened": os.posix_fallocate(kept, 0, 3)
    save(his, b"1.", "r+b")
    os.pwrite(kept, b"A", 1)
    try: os.close(kept); error = None
    except OSError as e: error = e
    got = read(his)
    if got[:1] != b"1": bug(name, "his step is undone:", got)
    copies = [read(copy) for copy in glob.glob(f"{T}/c/users/alice/unsaved/*/*-{name}")]
    if not any(text[1:2] == b"A" for text in (copies if error else [got])): bug(name, "her mark is lost, and her error is", error)
PY
