package ledger_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// An audit asks for the policy of every checkpoint, so each may be made only once.
func TestOldPoliciesAreRightAndNotMadeAgain(t *testing.T) {
	dice := seeded.Rand(t)
	a := newAging(t)
	for range 70 {
		a.save(format.Structure{Op: format.OpAmend, Amendment: a.team.Amendment(a.client.Policy, 0, format.Edits{})}, 0)
		for _, number := range dice.Perm(int(a.Size())) {
			h := fx.Must(a.Past.Header(uint64(number)))
			p := fx.Must(a.History.Policy(&h))
			if p.Hash != h.Policy {
				t.Fatalf("epoch %d got policy %d", number, p.Number)
			}
			if fx.Must(a.History.Policy(&h)) != p {
				t.Fatalf("policy %d was made again", p.Number)
			}
		}
	}
}
