package main

import (
	"os"
	"testing"
)

// A command does the same whether or not another process holds its home. So all the tests can run a second time, with a host
// started for each command of alice, bob and carol. It has another folder, umask, time zone, timeout and spelling of the home.
//
//	FORKGUARD_TEST_AS_GUESTS=1 go test -tags slow -timeout 1h ./cmd/forkguard

const asGuestsVariable = "FORKGUARD_TEST_AS_GUESTS"

// guestPrelude leaves out the commands that must hold the home themselves, and homes that cannot be held.
const guestPrelude = `
as_guest() (
	home=c/users/$1; shift
	case " $* " in
	*" mount "* | *" signon "* | *" recover "* | *" resume "* | *" root "* | *" settings "*) exec forkguard --home $home "$@" ;;
	esac
	said=$(mktemp -p "$HOST_LOGS")
	(home=$PWD/$home; cd /; umask 077; TZ=Asia/Kathmandu exec forkguard --home "$home" --timeout 300ms listen 127.0.0.1:0) </dev/null >/dev/null 2>"$said" &
	host=$!
	until grep -q 'swapping notes\|waiting for' "$said" || ! kill -0 $host 2>/dev/null; do sleep 0.01; done
	code=0
	forkguard --home $home "$@" || code=$?
	kill $host 2>/dev/null || true
	for _ in $(seq 500); do kill -0 $host 2>/dev/null || break; sleep 0.01; done # Its other guests may be waiting for this shell.
	exit $code
)
alice() { as_guest alice "$@"; }
bob()   { as_guest bob "$@"; }
carol() { as_guest carol "$@"; }
`

func areGuests() bool { return os.Getenv(asGuestsVariable) != "" }

// differsAsGuest is for a test of one of the known differences.
func differsAsGuest(t *testing.T, how string) {
	if areGuests() {
		t.Skip(how)
	}
}
