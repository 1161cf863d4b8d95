#!/bin/bash
# A small file is overwritten, and its first version expires. Once a purge that keeps the present version,
# and so erases none, has succeeded, no file of the node may have the first one's bytes.
. "$(dirname "$0")/rebuild.bash"
found 0; start 0; ready 0
head -c 20000 /dev/urandom | ada put - /leak || exit 2
holders() { python3 -c 'import os, sys
piece = bytes.fromhex(sys.argv[2])
for folder, _, names in os.walk(sys.argv[1]):
    for name in names:
        try:
            if piece in open(f"{folder}/{name}", "rb").read(): print(f"{folder}/{name}")
        except FileNotFoundError: pass' $T/n0/data $piece; }
await "the block is in a pack" sh -c "[ \$(cat $T/n0/data/blocks/*.pack1 | wc -c) -gt 20000 ]"
piece=$(cat $T/n0/data/blocks/*.pack1 | od -An -tx1 -j10000 -N32 | tr -d ' \n')
echo harmless | ada put - /leak && gone=$(ada snapshot add probe) && ada snapshot remove probe >/dev/null 2>&1 || exit 2
holders | grep -q data/log/ || exit 2

ada retention 2s >/dev/null 2>&1 || exit 2
has_expired() { ada mkdir /$RANDOM$RANDOM; ada ls --at $gone / 2>&1 | grep -q expired; }
await "the version expires" has_expired
ada retention 30d >/dev/null 2>&1 || exit 2
await "the purge succeeds" ada purge --yes --keep-present /leak
[ -z "$(holders)" ] || bug "the expired version is still in $(holders)"
