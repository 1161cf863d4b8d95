#!/bin/bash
# A 504 has a text that says whether a change may still be saved. Under a countersigned token, with the listeners away, a PUT and
# a DELETE get the text for a change that was not saved, "no answer from the servers within 3s", though both are saved and the servers answered.
. "$(dirname "$0")/lib.bash"
need curl
cluster
must as alice mkdir /out
must as alice rule set /out --readers everyone --writers everyone
save /out/old precious
kind=--countersigned
control && kind=--unattended
TOKEN=$(as bob token create $kind /out 2>/dev/null) || broken "token create"
wrong=
check() { # WHAT STATUS IS-SAVED
	echo "$1: $2 $(<body); saved: $3"
	[ "$2" = 504 ] && [ "$3" = yes ] && ! grep -qi 'saved' body && wrong="$wrong $1 got 504 \"$(<body)\", but is saved;"
	is_success "$2" && [ "$3" = no ] && wrong="$wrong $1 got $2, but is not saved;"
}
start job --timeout 3s gateway --write /out
status=$(ask PUT /new -d hello)
check PUT "$status" "$(as alice stat /out/new >/dev/null 2>&1 && echo yes || echo no)"
status=$(ask DELETE /old)
check DELETE "$status" "$(as alice stat /out/old >/dev/null 2>&1 && echo no || echo yes)"
[ -z "$wrong" ] || fault "$wrong"
