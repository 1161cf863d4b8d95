#!/usr/bin/env bash
# "A directory must be empty ... to cease to be private or to get everyone as its own readers." /keys is private and holds a file. The line
# of docs/tokens.md, "rule set /keys --readers everyone --writers bob", is not refused and prints nothing. Everybody then reads the file.
# CONTROL=1: the readers are taken away by "rule remove", which is refused.
. "$(dirname "$0")/lib.bash"
up
as alice mkdir /keys && as alice rule set /keys --readers alice,bob && echo SECRET | as bob put - /keys/k || exit 2
if [ -n "$CONTROL" ]; then as alice rule remove /keys; else as alice rule set /keys --readers everyone --writers bob; fi
[ "$(as carol cat /keys/k)" = SECRET ] || exit 0
shows "a private directory that holds a file got everyone as its readers, and Carol reads the file"
