package main

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestANewcomerUnderALeaversName(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	const asks = newcomer + `asks() { forkguard --home $2 join --user $1 --device $2 $(alice invite) >request 2>said; heard said >prints; }
`
	s.ok(`forkguard dev up c --nodes 1; alice group add release alice bob carol
		alice mkdir /keys; alice rule set /keys --readers @release; echo secret | alice put - /keys/k`)

	s.ok(asks + "alice revoke bob; asks bob hired; alice approve --fingerprints prints request 2>&1 | grep 'revoked.*none'")
	s.exits(1, "forkguard --home hired cat /keys/k", "not a reader")

	// Nothing tells a lost laptop from a leaver's last device, nor from a user whom an earlier release revoked.
	s.ok(asks + `device=$(alice user list | awk '/^carol/ {print $2}'); alice revoke carol/$device 2>&1 | grep 'group release'; asks carol spare`)
	s.exits(1, "alice approve --fingerprints prints request", "revoked", "group release", "forkguard revoke carol", "--add-device")
	s.ok("alice approve --add-device --fingerprints prints request 2>&1 | grep 'revoked.*group release'")
	s.prints("forkguard --home spare cat /keys/k", "secret\n")

	s.ok(asks + "alice revoke carol/spare; alice revoke carol; asks carol other; alice approve --add-device --fingerprints prints request")
	s.exits(1, "forkguard --home other cat /keys/k", "not a reader")
}
