#!/bin/bash
# Run under another group, as by `sg` or `newgrp`, `get` gives a file that group. While a mount or a
# gateway holds the home, the file gets that process's group instead, so its mode 640 opens it to other accounts than were meant. It exits with 0.
. "$(dirname "$0")/lib.bash"
need setpriv
cluster
echo secret >key
chmod 640 key
must as alice put key /key
control || start bob gateway /
setpriv --regid 4242 --clear-groups "$FG" --home "$C/users/bob" get /key got 2>error || exit 0 # A refusal misleads nobody.
[ "$(stat -c %g got)" = 4242 ] || fault "get ran in the group 4242, but made a file of mode $(stat -c %a got) in the group $(stat -c %g got)"
