#!/bin/bash
# Five voters go on saving without any two, even if those are all of the smaller of two zones.
. "$(dirname "$0")/rebuild.bash"
all="0 1 2 3 4"
found $all; start $all; ready $all
ada node zone a=0,1,2 b=3,4 2>/dev/null || exit 2
crash_together 3 4
save first; all_is_there
