#!/usr/bin/env bash
# Times sync on a tree of small files, beside get -r, put -r and find. Usage: bench/sync.sh PROGRAM [FILES]
set -euo pipefail
program=$(realpath "$1") files=${2:-15000}
work=$(mktemp -d)
trap '"$program" dev down "$work/c" >/dev/null; rm -rf "$work"' EXIT
cd "$work"
"$program" dev up c --users alice,g1,g2,g3,s1,s2,s3 >/dev/null 2>&1
python3 - "$files" <<'TREE'
import os, random, sys
random.seed(1)
for i in range(int(sys.argv[1])):
    os.makedirs(dir := f"tree/d{i // 500}/d{i // 20}", exist_ok=True)
    with open(f"{dir}/file-{i}.txt", "wb") as file:
        file.write(random.randbytes(int(random.lognormvariate(8, 1.3))))
TREE

as() { "$program" --home "c/users/$1" "${@:2}"; }
# timed prints the median of some runs, in milliseconds.
timed() {
  for _ in $(seq "$1"); do
    began=${EPOCHREALTIME/./}
    "${@:2}" >/dev/null
    echo $((${EPOCHREALTIME/./} - began))
  done | sort -n | awk '{ us[NR] = $1 } END { printf "%.1f", us[int((NR + 1) / 2)] / 1000 }'
}

sync
echo "up: put -r $(timed 1 as alice put -r tree /put), sync $(timed 1 as alice sync tree /synced)"
for i in 1 2 3; do
  sync; get=$(timed 1 as "g$i" get -r /synced "g$i")
  sync; echo "down: get -r $get, sync $(timed 1 as "s$i" sync "s$i" /synced)"
done
diff -r -x .forkguard-sync tree s1
sync
echo "nothing to do: sync $(timed 21 as s1 sync s1 /synced), stat $(timed 21 as s1 stat /synced)," \
  "find $(timed 21 find s1), find -printf $(timed 21 find s1 -printf '%s %T@\n')"
edit() { echo "$RANDOM" >>s1/d0/d0/file-0.txt; as s1 sync s1 /synced; }
echo "one edit: sync $(timed 11 edit)"
