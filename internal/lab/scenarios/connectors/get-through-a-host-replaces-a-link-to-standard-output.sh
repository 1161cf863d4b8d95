#!/bin/bash
# `get PATH LINK`, where LINK leads to /dev/stdout as a container's log files do, prints the file.
# While a mount or a gateway whose own output goes to a file holds the home, it prints nothing, replaces the link with the file, and exits with 0.
. "$(dirname "$0")/lib.bash"
cluster
save /file hello
control || start bob gateway /
ln -s /dev/stdout link
printed=$(as bob get /file link) || exit 0 # A refusal misleads nobody.
[ "$printed" = hello ] || fault "get exited with 0 and printed \"$printed\", and the link is now a $(stat -c %F link)"
