#!/usr/bin/env bash
# Three nodes' folders and five homes, as c5aac43 left them, open whole and go on.
. "$(dirname "$0")/frozen.bash"
thaw c5aac43
start 0 1 2
ready 0 1 2

as bob compare $T/note || bug "an old note is not consistent"
as bob stat /pending >/dev/null || bug "the pending update is lost"
holds carol /late "after the backup"
all_that_was_frozen_is_there
work_goes_on
"$FG" node backup $T/n0 $T/backup || bug "the old backup cannot be brought up to date"

# A replaced disk is refilled from the old ones.
stop 0
empty 0
start 0
ready 0
all_is_there
