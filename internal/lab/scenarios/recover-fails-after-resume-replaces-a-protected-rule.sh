#!/usr/bin/env bash
# An empty protected directory is given readers of its own, and a restore cuts that off. "resume HEAD" sets the rule
# again and signs the generation, but then fails: "the directory is no longer protected", though it is. "recover" fails
# in the same words on every device that had looked there. Nothing says that a second resume is the way out.
# Breaks A61 and A62, and docs/alarms.md ("Everyone with an alarm recovers").
# Cause: internal/device/recover.go, handOverChains, reads the directory at the chosen head, under the rule that resume
# has just replaced, and does not excuse the error that linksSince (internal/device/archive.go) gives for that.
# CONTROL=1 leaves the rule as it was.
# Open bug: expected to fail.
. "$(dirname "$0")/lib.bash"
up() { "$FG" dev up $C --nodes 1 >/dev/null 2>&1; }
up && as alice mkdir /keys && as alice rule set /keys --protected --writers bob && as bob ls /keys || exit 2
"$FG" dev down $C && cp -a $C/nodes $T/backup && up || exit 2
[ -n "$CONTROL" ] || as alice rule set /keys --readers bob || exit 2
echo secret | as bob put - /keys/k && as alice ls /keys || exit 2
"$FG" dev down $C && rm -r $C/nodes && mv $T/backup $C/nodes && up || exit 2
head=$(as alice resume) || exit 2
as alice resume $head
as bob recover 2>$T/err && exit 0
echo "after the resume, bob cannot recover: $(cat $T/err)"
exit 1
