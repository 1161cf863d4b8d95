package ledger_test

import (
	"io"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A node has fetched the grants of epochs that it never got, and a cluster is rebuilt from it. The new history
// gives the same numbers to other keys, and a device must not be handed the lost ones in their place.
func TestARenumberedLedgerHasNoGrantsOfEpochsThatItLacks(t *testing.T) {
	a := newAging(t)
	grant := func(key format.KeyID) {
		grants := []format.Grant{{Device: 0, Key: key, Wrapped: []byte{1}}}
		edits := format.Edits{Keys: []format.ZoneKey{{ID: key}}, Delivery: &format.Delivery{Grants: format.HashGrants(grants)}}
		signed := a.client.SignCounted(format.Structure{Op: format.OpAmend, Amendment: a.team.Amendment(a.client.Policy, 0, edits)})
		a.Order([]epoch.Entry{{Structure: signed.Structure, Grants: grants}})
		fx.Must(a.client.Accept(a.Answer(a.client, nil, a.Size(), nil)))
		fx.Must(0, a.Saver.Checkpoint(unpaced))
	}
	grant(1)
	o := a.Options
	o.Dir = "survivor"
	l, _, err := catchUp(o, &a.team.Genesis, fx.Must(a.History.Target()), from(a.Ledger))
	fx.Must(0, err)
	want := fx.Must(l.History.Grants(0))
	fx.Must(0, l.Close())
	grant(2)

	isDead := false
	diesAfterTheGrants := giverFunc(func(w io.Writer, r *catchup.Request) error {
		if isDead {
			return io.ErrUnexpectedEOF
		}
		isDead = ledger.AsksForGrants(r)
		return a.Giver.Give(w, r)
	})
	l, _, _ = catchUp(o, &a.team.Genesis, fx.Must(a.History.Target()), from(diesAfterTheGrants))
	if len(fx.Must(l.History.Grants(0))) != len(want)+1 || l.History.Tip().Size() == a.Size() {
		t.Fatal("the ledger has not stopped between the grants and the epochs")
	}
	fx.Must(0, l.Close())

	fx.Must(0, store.Renumber(o, 1))
	l = fx.Must(ledger.Open(o, &a.team.Genesis))
	defer l.Close()
	if got := fx.Must(l.History.Grants(0)); !slices.EqualFunc(got, want, func(g, h format.Grant) bool { return g.Key == h.Key }) {
		t.Errorf("it has the grants %v, and its history has %v", got, want)
	}
}
