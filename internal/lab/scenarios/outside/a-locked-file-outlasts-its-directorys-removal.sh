#!/bin/bash
# A lock holds among the clients of one gateway (docs/gateway.md), and RFC 4918 7.5 and 9.6.1 want the token of every locked member before a directory
# is deleted, moved or replaced. A client with no token does all three, and the locked file goes.
. "$(dirname "$0")/lib.bash"
cluster
gateway
wrong=
must as alice mkdir /team/empty
for case in delete move replace; do
	must as alice mkdir /team/$case
	save /team/$case/plan.txt held
	lock /$case/plan.txt
	target=/$case/
	control && target=/$case/plan.txt
	case $case in
	delete) status=$(ask DELETE $target) ;;
	move) status=$(ask MOVE $target -H "Destination: $URL/elsewhere") ;;
	replace) status=$(ask COPY /empty/ -H "Destination: $URL$target") ;;
	esac
	[ "$(as alice cat /team/$case/plan.txt 2>&1)" = held ] || wrong+=" $case ($status)"
done
[ -z "$wrong" ] || fault "with no token, a locked file was taken away by:$wrong"
