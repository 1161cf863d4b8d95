package frontend

import (
	"context"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

func TestAVouchIsUrgentWhereASaveAwaitsIt(t *testing.T) {
	f := &Frontend{vouchers: panel{vouchTable: vouchTable{vouched: &reply.Vouched{Size: 1}}}}
	for size := range format.NodeID(6) { // node n has a save in the head of size n+1
		f.vouchers.noteWaitingNodes(&epoch.Epoch{Header: format.Header{Number: uint64(size)}, Proposers: []format.NodeID{size}})
	}
	for _, c := range []struct {
		from, to uint64
		want     []format.NodeID
	}{{0, 3, []format.NodeID{1, 2}}, {3, 5, []format.NodeID{3, 4}}, {6, 6, nil}} {
		urgent := f.vouchers.waitingFor(c.from, c.to)
		got := slices.DeleteFunc([]format.NodeID{0, 1, 2, 3, 4, 5}, func(n format.NodeID) bool { return !urgent(n) })
		if !slices.Equal(got, c.want) {
			t.Errorf("from %d to %d: urgent for %v, want %v", c.from, c.to, got, c.want)
		}
	}
}

func TestALostNodeLosesItsSeats(t *testing.T) {
	until := time.Now().Add(time.Hour)
	f := &Frontend{
		ctx: t.Context(),
		tip: &epoch.Epoch{State: &state.State{Policy: &state.Policy{Nodes: make([]format.Node, 3)}}},
	}
	f.vouchers.tip = f.tip
	f.vouchers.vouchTable = vouchTable{vouched: &reply.Vouched{}, latest: map[format.UserID]*latestVouch{
		7: {VouchMsg: VouchMsg{Node: 1}, activeUntil: until},
		8: {VouchMsg: VouchMsg{Node: 2}, activeUntil: until},
	}}
	f.outlook.Store(new(outlook))
	f.PeerLost(1)
	if seats := f.vouchers.activeVouchers(nil, time.Now()); len(seats) != 1 || seats[0].user != 8 {
		t.Errorf("the seats are %v", seats)
	}
}

// A node closes its ledger while it can still hear the others. Here, any use of the ledger panics.
func TestAClosedFrontChecksNoVouchAgainstItsLedger(t *testing.T) {
	f := new(Frontend)
	f.ctx, f.stop = context.WithCancel(t.Context())
	f.stop()
	f.ReceiveVouch(VouchMsg{})
}

// A node that replays a long log hears the vouches of the present all the while. If it copied
// them for each entry that it applies, it would barely gain on a busy cluster.
func TestEarlyVouchesCostNothingUntilTheirEpochs(t *testing.T) {
	f := &Frontend{vouchers: panel{tip: &epoch.Epoch{}}}
	now := time.Now()
	for i := range uint64(3 * maxEarly) {
		f.vouchers.recordVouch(VouchMsg{Vouch: format.Vouch{Size: 1000 + i ^ 3}}, now) // not quite in order
	}
	if allocations := testing.AllocsPerRun(100, func() { f.vouchers.recordEarlyVouches(now) }); allocations > 0 {
		t.Errorf("%d early vouches cost %v allocations for each entry", len(f.vouchers.early), allocations)
	}
	if len(f.vouchers.early) != maxEarly || !slices.IsSortedFunc(f.vouchers.early, func(a, b VouchMsg) int { return int(a.Size) - int(b.Size) }) {
		t.Errorf("%d vouches are kept, of %d, or they are out of order", len(f.vouchers.early), maxEarly)
	}
}
