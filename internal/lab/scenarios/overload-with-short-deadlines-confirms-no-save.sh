#!/usr/bin/env bash
# A program 200 ms from the cluster offers three times the saves that it can get through, each with a deadline of 2 s. After a few
# seconds almost none succeeds, for as long as the load lasts, and none is refused with ErrOverloaded. The nodes go on applying
# them at full speed, but each ends with ErrMayApply. Breaks A162, and the aim of 90% goodput in journal/overload-and-floods.md.
# Cause: internal/device/admission.go sheds only once the backlog has grown in five seconds, but deadlines cap it sooner;
# and release admits the oldest waiter, whose deadline is about to pass.
# CONTROL=1 gives each save 30 s. DEADLINE sets another limit.
# Open bug: expected to fail.
# Runs alone: it loads the whole machine.
. "$(dirname "$0")/lib.bash"
go build -o $T/helper "$(dirname "$0")/programs/deadline/main.go" && "$FG" dev up $C >/dev/null 2>&1 || exit 2
[ -z "$CONTROL" ] || DEADLINE=30s
$T/helper $C/users/alice ${DEADLINE:-2s}
