#!/usr/bin/env bash
# The servers and Bob's home go back to last night's backup, so no alarm is raised. His synced folder has the only copy of today's work.
# The next sync may neither delete nor replace that. CONTROL=1: only the servers go back.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C "$@" >/dev/null 2>&1; }
up --nodes 1 && mkdir $T/folder && echo old >$T/folder/plan && as bob sync $T/folder /team || exit 2
"$FG" dev down $C && cp -a $C $T/backup && up || exit 2
echo edited >$T/folder/plan; echo written >$T/folder/thesis
as bob sync $T/folder /team && "$FG" dev down $C || exit 2
for part in nodes $([ -n "${CONTROL:-}" ] || echo users); do rm -rf $C/$part && mv $T/backup/$part $C || exit 2; done
up || exit 2
as bob --timeout 5s sync -v $T/folder /team
grep -qx edited $T/folder/plan* && grep -qx written $T/folder/thesis*
