package ledger_test

import (
	"io"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A rebuild may have nothing better to start from.
func TestAPartialLedgerIsWholeOnceALogStartsFromIt(t *testing.T) {
	a := newAging(t)
	a.save(fx.Update(a.client.Policy, a.write("first")), 0)
	away := a.behind(a.Size())
	a.makeManyFiles("missed")
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	runs := 0
	dying := giverFunc(func(w io.Writer, r *catchup.Request) error {
		runs++
		if runs > 5 {
			return io.ErrUnexpectedEOF
		}
		return miser{a.Ledger}.Give(w, r)
	})
	l, _, _ := catchUp(away, &a.team.Genesis, fx.Must(a.History.Target()), from(dying))
	head := l.History.Head(l.History.Tip().Size())
	fx.Must(0, l.Close())
	for index, wantPartial := range []bool{true, false} {
		fx.Must(0, store.Renumber(away, uint64(index)))
		l := fx.Must(ledger.Open(away, &a.team.Genesis))
		if l.History.Partial() != wantPartial || l.History.Durable() != uint64(index) || !l.History.Contains(head) {
			t.Errorf("at entry %d it has %d epochs, and is partial: %v", l.History.Durable(), l.History.Tip().Size(), l.History.Partial())
		}
		fx.Must(0, l.Close())
	}
}
