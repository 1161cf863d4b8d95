#!/usr/bin/env bash
# Two machines count under a lock made with mkdir. Alice marks the file through a descriptor from before Bob's step. Whoever then saves
# her mark, be it her own close or an unrelated descriptor's, his step must stay, her close must fail, and her bytes must be kept.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
import glob
for name in "alone", "beside":
    hers, his = f"{A}/{name}", f"{B}/{name}"
    save(his, b"0."); kept = os.open(hers, os.O_RDWR); unrelated = os.open(hers, os.O_RDWR)
    os.mkdir(B + "/held"); save(his, b"1", "r+b"); os.rmdir(B + "/held")
    os.mkdir(A + "/held"); os.pwrite(kept, b"A", 1)
    if name == "alone": must_refuse("an open", errno.ESTALE, read, hers)
    else: os.close(unrelated)
    must_refuse("her close", errno.EIO, os.close, kept)
    if (read(hers), read(his)) != (b"1.", b"1."): bug(name, "the file holds", read(his))
    if b"0A" not in map(read, glob.glob(f"{T}/c/users/alice/unsaved/*/*-{name}")): bug("her bytes were not kept")
    os.rmdir(A + "/held")
PY
