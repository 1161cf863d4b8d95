package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestALeaverCannotTestGuessesOfNewNames(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, alice, bob := start(t, 1)
		alice.apply(client.Mkdir("/deals", none))
		alice.ok(alice.rule("/deals", who("alice", "bob"), who("alice"), false))
		must(bob.FreshPolicy(bob.ctx))
		kept := must(bob.Zone(bob.ctx, "/deals/old"))
		alice.ok(alice.Revoke(alice.ctx, "bob"))
		alice.apply(alice.file("/deals/offer-for-company-417", "x"))
		if alice.canGuess(kept, "/deals", "offer-for-company-417") {
			t.Error("a revoked user's guess matches a name that was saved since")
		}
	})
}

// Apply takes no new tags for the root. See journal/hiding-new-names.md.
func TestALeaverCannotTestGuessesOfNewNamesInTheRoot(t *testing.T) {
	openbug.Expect(t)
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/deals", none))
	kept := must(bob.Zone(bob.ctx, "/deals/old"))
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	alice.apply(alice.file("/deals/offer-for-company-417", "x"))
	if alice.canGuess(kept, "/deals", "offer-for-company-417") {
		openbug.Shown(t, "a revoked user's guess matches a name that was saved since")
	}
}

// Entries keep their tags when their directory becomes private, and the zone around it has the key of those.
func TestANewcomerCannotTestGuessesOfAPrivateDirectorysOldNames(t *testing.T) {
	openbug.Expect(t)
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/deals", none), alice.file("/deals/offer-for-company-417", "x"))
	alice.makePrivate("/deals", "alice")
	eve := enrolDevice(cluster, alice, "eve", "eve")
	if alice.canGuess(must(eve.Zone(eve.ctx, "/any")), "/deals", "offer-for-company-417") {
		openbug.Shown(t, "a newcomer's guess matches a name that the directory had when it became private")
	}
}
