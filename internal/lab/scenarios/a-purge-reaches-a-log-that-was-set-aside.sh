#!/usr/bin/env bash
# A rebuild sets aside a log that holds two small files. A purge of one must erase it there too, and leave the other.
. "$(dirname "$0")/rebuild.bash"
# save_small NAME also notes some of the file's ciphertext, and holders NAME lists the node's files that have that.
save_small() {
  head -c 3000 /dev/urandom | ada put - /$1 && catch_up 0 1 2 || exit 2
  stop 0; cat $T/n0/data/blocks/*.pack1 | python3 -c 'import sys; sys.stdout.buffer.write(sys.stdin.buffer.read().rstrip(b"\0")[-1500:-1460])' >$T/$1
  start_and_listen 0
}
holders() {
  python3 -c 'import sys; print(*(f for f in sys.argv[2:] if open(sys.argv[1], "rb").read() in open(f, "rb").read()))' $T/$1 $(find $T/n0/data -type f)
}
found 0 1 2; start 0 1 2; ready 0 1 2
save_small leak; save_small other
stop_together 0 1 2; start_and_listen 0; must_rebuild 0 0
ada rm /leak && ada purge --yes /leak || bug "the purge fails"
await "the node has erased the file" grep -q "erased purged contents" $T/log0
stop 0
holders other | grep -q log.unused || bug "the old log has lost the other file"
[ -z "$(holders leak)" ] || bug "the purged file is still in $(holders leak)"
