#!/usr/bin/env bash
# An append whose update is sent just AFTER a purge has returned is confirmed, and the present file is then unreadable
# for good ("an administrator has purged these contents"). Breaks A2, A174 and B70; it is not the known case of a
# save before the purge's amendment. Cause: internal/core/state/edit.go refuses only a purged Content.Root. The old
# version is a leaf of the new one, and runCheck in internal/server/frontend finds it, as nodes have not erased it yet.
# CONTROL=1 plans the purge and does not make it.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/appendpurge/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
$T/helper $C
