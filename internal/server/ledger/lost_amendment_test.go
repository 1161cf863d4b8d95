package ledger_test

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// joinWithoutAmendments has a new ledger catch up from one that can give none, and from any others.
func (a *aging) joinWithoutAmendments(others ...giver) error {
	amendment := a.team.Amendment(a.client.Policy, 0, format.Edits{})
	signed := a.client.SignCounted(format.Structure{Op: format.OpAmend, Amendment: amendment})
	a.Order([]ledger.Entry{{Structure: signed.Structure, Grants: []format.Grant{{Device: 0, Key: 0}}}})
	fx.Must(0, a.Checkpoint(unpaced))
	damaged := giverFunc(func(w io.Writer, r *ledger.Request) error {
		if r.AsksForAmendments() {
			return ledger.GiveNothing(w)
		}
		return a.Give(w, r)
	})
	l, _, err := catchUp(ledger.Options{Dir: "new", FS: vfs.NewMem()}, &a.team.Genesis, fx.Must(a.Target()), from(append([]giver{damaged}, others...)...))
	l.Close()
	return err
}

// See journal/an-amendment-that-all-nodes-lose.md.
func TestANodeJoinsThoughAllHaveLostAnAmendment(t *testing.T) {
	openbug.Expect(t)
	if err := newAging(t).joinWithoutAmendments(); err != nil {
		openbug.Shown(t, "it cannot catch up: %v", err)
	}
}

func TestALedgerThatWasSetAsideGivesAnAmendmentThatAllHaveLost(t *testing.T) {
	a := newAging(t)
	setAside := giverFunc(func(w io.Writer, r *ledger.Request) error { return a.AsRemains().Give(w, r) })
	if err := a.joinWithoutAmendments(setAside); err != nil {
		t.Fatal(err)
	}
}
