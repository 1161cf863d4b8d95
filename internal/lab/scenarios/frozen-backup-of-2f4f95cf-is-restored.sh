#!/usr/bin/env bash
# A backup that 2f4f95cf made restores a cluster, and that release's homes go on from it.
. "$(dirname "$0")/frozen.bash"
thaw 2f4f95cf
backup_is_restored
