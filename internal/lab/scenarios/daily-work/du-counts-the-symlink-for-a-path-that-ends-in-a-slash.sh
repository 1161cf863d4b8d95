#!/bin/bash
# docs/files.md, "Symlinks": "A PATH that ends in a slash must be a directory".
# `du /releases/latest/` neither follows the link, as get, ls, stat, check and cp do, nor refuses the path, as
# log, diff, restore and rm do. It says that the release has 2 bytes in one file, and exits with 0.
# Cause: internal/cli/du.go:26 drops the slash.
# CONTROL=1: it names the release's own directory.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
team
mkdir dist; head -c 100000 /dev/urandom >dist/tool
must as ada put -r dist /releases/v2
must as ada ln -sf v2 /releases/latest
path=/releases/latest/; [ -z "$CONTROL" ] || path=/releases/v2/
out=$(as ada du --json $path) || { echo "du refuses the path"; exit 0; }
grep -q 100000 <<<"$out" || bug "du $path, a release of 100,000 bytes, succeeds with: $(as ada du -s $path | tail -1)"
echo "du counts the release"
