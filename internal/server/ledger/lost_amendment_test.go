package ledger_test

import (
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// joinWithoutAmendments has a new ledger catch up from one that can give none, and from any others. kept makes a device's copy of the true one.
func (a *aging) joinWithoutAmendments(kept func(format.Amendment) format.Amendment, others ...giver) error {
	amendment := a.team.Amendment(a.client.Policy, 0, format.Edits{})
	signed := a.client.SignCounted(format.Structure{Op: format.OpAmend, Amendment: amendment})
	a.Order([]epoch.Entry{{Structure: signed.Structure, Grants: []format.Grant{{Device: 0, Key: 0}}}})
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	damaged := giverFunc(func(w io.Writer, r *catchup.Request) error {
		if ledger.AsksForAmendments(r) {
			return catchup.GiveNothing(w)
		}
		return a.Giver.Give(w, r)
	})
	sources := from(append([]giver{damaged}, others...)...)
	if kept != nil {
		sources.SpareAmendments = slices.Values([]format.Amendment{a.team.Genesis.Amendment, kept(a.History.Amendments(1, 2)[0])})
	}
	l, _, err := catchUp(store.Options{Dir: "new", FS: vfs.NewMem()}, &a.team.Genesis, fx.Must(a.History.Target()), sources)
	l.Close()
	return err
}

func TestANodeJoinsThoughAllHaveLostAnAmendment(t *testing.T) {
	if err := newAging(t).joinWithoutAmendments(func(a format.Amendment) format.Amendment { return a }); err != nil {
		t.Fatal(err)
	}
}

func TestANodeTakesNoOtherAmendmentFromADevice(t *testing.T) {
	altered := func(a format.Amendment) format.Amendment {
		a.Signer++
		return a
	}
	if newAging(t).joinWithoutAmendments(altered) == nil {
		t.Fatal("it has caught up")
	}
}

func TestALedgerThatWasSetAsideGivesAnAmendmentThatAllHaveLost(t *testing.T) {
	a := newAging(t)
	setAside := giverFunc(func(w io.Writer, r *catchup.Request) error { return a.AsRemains().Give(w, r) })
	if err := a.joinWithoutAmendments(nil, setAside); err != nil {
		t.Fatal(err)
	}
}
