#!/bin/bash
# A Go build fails at its end if the servers tamper, or if the device is revoked. Once a build has fetched its entries, later builds on that
# home use them and exit with 0 without a word, though the home has an alarm for a fork on whose side they were fetched. So they do after a revocation.
. "$(dirname "$0")/lib.bash"
need go
cluster --hostile --nodes 3
must as alice cache create /go --writers alice
build() { FORKGUARD_HOME=$C/users/$1 GOCACHEPROG="$FG cache go /go" GOFLAGS=-trimpath GOTOOLCHAIN=local GOPROXY=off go build -v container/list >out 2>&1; }
build alice || broken "go build: $(<out)"
control || must "$FG" dev attack "$C" fork bob
save /from-alice text
save /from-bob text bob
build bob && [ ! -s out ] || broken "bob's build had no hits: $(<out)"
as alice note >note || broken note
as bob compare note >verdict 2>&1
verdict=$?
if control; then
	[ $verdict = 0 ] && build bob || broken "$(<verdict) $(<out)"
	exit 0
fi
[ $verdict = 4 ] || broken "no fork: $(<verdict)"
as bob cat /from-bob >/dev/null 2>&1 && broken "no alarm"
build bob && [ ! -s out ] && fault "with an alarm standing, go build used the entries of the forked history, said nothing, and exited with 0"
exit 0
