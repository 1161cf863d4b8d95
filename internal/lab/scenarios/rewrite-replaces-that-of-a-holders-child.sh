#!/usr/bin/env bash
# Alice truncates a file and writes to it. Bob then rewrites it with `flock LOCK cp NEW FILE`.
# Or he does that with put, or renames the file or its directory afterwards. Her close must fail, and must not erase what he saved.
. "$(dirname "$0")/lib.bash"
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 || exit 2
mount_as alice; mount_as bob; mkfifo $T/written $T/go || exit 2
echo Bob >$T/new
for rewrite in "cp $T/new $T/bob/f" "$FG --home $C/users/bob put $T/new /f"; do
  echo old >$T/alice/f || exit 2
  python3 -c 'import sys
with open(sys.argv[1], "wb", 0) as f: f.write(b"Alice"); open(sys.argv[2], "w").close(); open(sys.argv[3]).read()' $T/alice/f $T/written $T/go 2>$T/said &
  cat $T/written; flock $T/bob/lock $rewrite || exit 2
  : >$T/go; wait $!; grep -q 'Input/output error' $T/said || exit 1
  got=$(cat $T/bob/f); echo "after $rewrite the file holds $got"; [ "$got" = Bob ] || exit 1
done

for move in "d/f d/g d/g" "d e e/f"; do
  read -r from to name <<<"$move"
  rm -rf $T/alice/d && mkdir $T/alice/d && echo old >$T/alice/d/f || exit 2
  python3 -c 'import sys
with open(sys.argv[1], "wb", 0) as f: f.write(b"Alice"); open(sys.argv[2], "w").close(); open(sys.argv[3]).read()' $T/alice/d/f $T/written $T/go 2>$T/said &
  cat $T/written; flock $T/bob/lock cp $T/new $T/bob/d/f && mv $T/bob/$from $T/bob/$to || exit 2
  : >$T/go; wait $!; grep -q 'Input/output error' $T/said || exit 1
  got=$(cat $T/bob/$name); echo "after moving $from to $to the file holds $got"; [ "$got" = Bob ] || exit 1
done
