#!/usr/bin/env bash
# Five nodes lose power, and one never returns. The others must say whom they wait for, and go on after a rebuild, as the runbook says.
. "$(dirname "$0")/rebuild.bash"
found 0 1 2 3 4; start 0 1 2 3 4; ready 0 1 2 3 4; make_dirs saved 3
crash_together 0 1 2 3 4; start_and_listen 0 1 2 3
await "cluster status names the missing voter" status_says 'nodes \[4\] do not answer'
must_rebuild 0 0 1 2 3
has_dirs saved1 saved2 saved3; make_dirs later 1
