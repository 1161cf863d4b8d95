#!/usr/bin/env bash
# A leaked file has a version that has expired, and one that has not. `purge` exits with 0, and no node has
# either. The next complete backup erases only the second from its folder. The expired one stays there whole, through any number of
# backups, and a restore puts it back on every node.
# CONTROL=1 leaves the retention long, so that the purge can name both versions.
. "$(dirname "$0")/lib.bash"
# record FILE SIZE PACK...: writes 64 bytes from the middle of the block of a file with that size.
record() {
  python3 - "$@" <<'PY'
import struct, sys
for pack in sys.argv[3:]:
    data, at = open(pack, "rb").read(), 0
    while at + 12 <= len(data):
        size = struct.unpack_from("<I", data, at)[0]
        if 0 <= size - int(sys.argv[2]) < 64:
            open(sys.argv[1], "wb").write(data[at + 1000:at + 1064]); sys.exit(0)
        at += 12 + size
sys.exit(1)
PY
}
# holds FILE FOLDER
holds() {
  python3 - "$@" <<'PY'
import pathlib, sys
bytes = open(sys.argv[1], "rb").read()
sys.exit(not any(bytes in p.read_bytes() for p in pathlib.Path(sys.argv[2]).rglob("*.pack1")))
PY
}
found 0 1 2; start 0 1 2; ready 0 1 2
[ -n "$CONTROL" ] || must ada retention 5s
for i in $(seq 10); do save other$i; done
save secret 100000
await "node 0 has the secret" record $T/first 100000 $T/n0/data/blocks/*.pack1
must "$FG" node backup $T/n0 $T/backup
holds $T/first $T/backup || broken "the backup lacks the first version"
save secret 110000
has_expired() { ada ls / >/dev/null; ! holds $T/first $T/n0; }
[ -n "$CONTROL" ] || await "the first version expires" has_expired
must ada rm /secret
within 60 ada purge --yes /secret >$T/out 2>&1 || { cat $T/out; broken "the purge fails"; }
is_erased() { for n in 0 1 2; do ! holds $T/first $T/n$n || return; done; }
await "no node has the first version" is_erased
for i in 1 2; do must "$FG" node backup $T/n0 $T/backup; done
holds $T/first $T/backup || fine "the backup has no version of the file"
crash 0 1 2; rm -rf $T/n1/data; must "$FG" node restore $T/n1 $T/backup
holds $T/first $T/n1 && shows "after a purge and two complete backups, the backup has the leaked file's first version, and a restore puts it on the node"
shows "after a purge and two complete backups, the backup has the leaked file's first version"
