package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// Only "rule set" and "group remove" give a directory new tags. See journal/hiding-new-names.md.
func TestALeaverCannotTestGuessesOfNewNames(t *testing.T) {
	openbug.Expect(t)
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/deals", none))
	alice.ok(alice.rule("/deals", who("alice", "bob"), who("alice"), false))
	must(bob.FreshPolicy(bob.ctx))
	kept := must(bob.Zone(bob.ctx, "/deals/old"))
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	alice.apply(alice.file("/deals/offer-for-company-417", "x"))
	if alice.canGuess(kept, "/deals", "offer-for-company-417") {
		openbug.Shown(t, "a revoked user's guess matches a name that was saved since")
	}
}
