package front

import (
	"context"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/ledger"
	"forkguard.dev/forkguard/internal/state"
)

func TestAVouchIsUrgentWhereASaveAwaitsIt(t *testing.T) {
	f := &Front{panel: panel{vouched: &ledger.Vouched{Size: 1}}}
	for size := range format.NodeID(6) { // node n has a save in the head of size n+1
		f.noteSavers(&ledger.Epoch{Header: format.Header{Number: uint64(size)}, Savers: []format.NodeID{size}})
	}
	for _, c := range []struct {
		from, to uint64
		want     []format.NodeID
	}{{0, 3, []format.NodeID{1, 2}}, {3, 5, []format.NodeID{3, 4}}, {6, 6, nil}} {
		urgent := f.waitingFor(c.from, c.to)
		got := slices.DeleteFunc([]format.NodeID{0, 1, 2, 3, 4, 5}, func(n format.NodeID) bool { return !urgent(n) })
		if !slices.Equal(got, c.want) {
			t.Errorf("from %d to %d: urgent for %v, want %v", c.from, c.to, got, c.want)
		}
	}
}

func TestALostNodeLosesItsSeats(t *testing.T) {
	until := time.Now().Add(time.Hour)
	f := &Front{
		ctx: t.Context(),
		tip: &ledger.Epoch{State: &state.State{Policy: &state.Policy{Nodes: make([]format.Node, 3)}}},
		panel: panel{vouched: &ledger.Vouched{}, best: map[format.UserID]*voucher{
			7: {Word: Word{Node: 1}, until: until},
			8: {Word: Word{Node: 2}, until: until},
		}},
	}
	f.Lost(1)
	if seats := f.seats(nil, time.Now()); len(seats) != 1 || seats[0].user != 8 {
		t.Errorf("the seats are %v", seats)
	}
}

// A node closes its ledger while it can still hear the others. Here, any use of the ledger panics.
func TestAClosedFrontChecksNoVouchAgainstItsLedger(t *testing.T) {
	f := new(Front)
	f.ctx, f.stop = context.WithCancel(t.Context())
	f.stop()
	f.Hear(Word{})
}

// A node that replays a long log hears the vouches of the present all the while. If it copied
// them for each entry that it applies, it would barely gain on a busy cluster.
func TestEarlyVouchesCostNothingUntilTheirEpochs(t *testing.T) {
	f := &Front{tip: &ledger.Epoch{}}
	now := time.Now()
	for i := range uint64(3 * maxEarly) {
		f.hear(Word{Vouch: format.Vouch{Size: 1000 + i ^ 3}}, now) // not quite in order
	}
	if allocations := testing.AllocsPerRun(100, func() { f.hearEarly(now) }); allocations > 0 {
		t.Errorf("%d early vouches cost %v allocations for each entry", len(f.early), allocations)
	}
	if len(f.early) != maxEarly || !slices.IsSortedFunc(f.early, func(a, b Word) int { return int(a.Size) - int(b.Size) }) {
		t.Errorf("%d vouches are kept, of %d, or they are out of order", len(f.early), maxEarly)
	}
}
