#!/usr/bin/env bash
# A program of Alice's is rewriting a file, and Bob appends to it. What programs on her mount then follow or map must be a beginning of what is saved.
# See journal/bugs/unsaved-rewrite-hides-anothers-append.md.
. "$(dirname "$0")/two.bash"
mount_as alice; mount_as bob
py <<'PY'
save(B + "/f", b"old\n"); fd = os.open(A + "/f", os.O_WRONLY | os.O_TRUNC); os.write(fd, b"a1\n")
reader = os.open(A + "/f", os.O_RDONLY)
save(B + "/f", b"Bob's line\n", "ab")
must_refuse("a later open", errno.ESTALE, read, A + "/f"); os.stat(A + "/f")
mapped = mmap.mmap(reader, 0, prot=mmap.PROT_READ)[:]
followed = os.read(reader, 99)
os.write(fd, b"a2\n"); os.close(fd)
followed += os.read(reader, 99)
saved = read(B + "/f")
if saved != b"a1\na2\nBob's line\n" or followed != saved or not saved.startswith(mapped): bug("saved", saved, "followed", followed, "mapped", mapped)
PY
