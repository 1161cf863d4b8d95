#!/bin/bash
# "stat" must show all of mode 4755. CONTROL=1 has 0755.
. "$(dirname "$0")/lib.bash"
mode=4755; [ "$CONTROL" = 1 ] && mode=0755
"$FG" dev up $C --nodes 1 >/dev/null 2>&1 && echo x >$T/f && chmod $mode $T/f && as alice put $T/f /f || exit 2
shown=$(as bob stat /f | awk '/^mode/{print $2}'); [ "$shown" = $mode ] && exit 0
echo "a file with mode $mode is shown with $shown"; exit 1
