package frontend

import (
	"context"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/admit"
)

// Devices 0 and 1 are one user's.
var team = fx.NewTeam(0, 0, 1, 2)

// A library is a front that serves only the archive, of 20 epochs. Each has saved a
// structure of device 0, and all but the last have left memory.
type library struct {
	*Frontend
	t    *testing.T
	ctx  context.Context
	head format.Head
}

func newLibrary(t *testing.T) *library {
	s, writer := team.Server(), team.Client(0)
	t.Cleanup(func() { s.Close() })
	for s.Size() < 20 {
		s.OrderOps(writer.SignCounted(format.Structure{Op: format.OpSeal}))
		fx.Must(writer.Accept(s.Answer(writer, nil, s.Size(), nil)))
	}
	if err := s.Saver.Checkpoint(func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	s.Restart()
	f := &Frontend{Config: Config{Ledger: s.Ledger}, ctx: t.Context(), rebuilds: newRebuildQueues(), tip: s.History.Tip()}
	f.limits = admit.NewTable(nil)
	f.policyChanged()
	t.Cleanup(f.running.Wait)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	t.Cleanup(cancel)
	return &library{f, t, ctx, s.History.Head(20)}
}

// visit returns a device's connection, and what is closed when the front is done with it.
func (l *library) visit(device int) (*wire.RPCClient, context.Context) {
	listener := fx.Must(faketime.Listen())
	l.t.Cleanup(func() { listener.Close() })
	served, done := context.WithCancel(context.Background())
	go wire.NewEndpoint(team.Node, nil).Serve(l.Frontend.ctx, listener, Services, func(c *wire.Conn) { l.Serve(c); done() })
	return wire.NewRPCClient(fx.Must(wire.NewEndpoint(team.Keys[device], nil).DialAny(l.ctx, listener.Addr().String(), wire.Archive))), served
}

// look verifies the state at a size.
func (l *library) look(c *wire.RPCClient, at uint64) error {
	a, queries := new(proof.OldState), []format.Query{{Kind: format.Stat}}
	err := c.Call(l.ctx, wire.CallOldState, &wire.OldQuery{At: at, Head: l.head.Size, Queries: queries}, a)
	if err == nil {
		_, err = verify.OldState(a, l.head, at, team.Policy, queries)
	}
	return err
}

// queue starts looks that must wait, and returns at the first beat.
func (l *library) queue(c *wire.RPCClient, at uint64, times int) chan error {
	ended := make(chan error, times)
	for range times {
		go func() { ended <- l.look(c, at) }()
	}
	for ; c.LastHeartbeat().IsZero(); time.Sleep(time.Millisecond) {
		if len(ended) > 0 {
			l.t.Fatalf("a call has ended with no turn or no beat: %v", <-ended)
		}
	}
	return ended
}

// occupy takes a turn for a device.
func (l *library) occupy(device format.DeviceID) *archivePermit {
	s, _ := connected(l.ctx, l.t)
	turn := &archivePermit{frontend: l.Frontend, conn: s.conn, account: device}
	l.must(turn.pace())
	return turn
}

func (l *library) must(err error) {
	if l.t.Helper(); err != nil {
		l.t.Fatal(err)
	}
}

func TestOnlyCallsThatRebuildWaitForATurn(t *testing.T) {
	faketime.Test(t, testOnlyCallsThatRebuildWaitForATurn)
}

func testOnlyCallsThatRebuildWaitForATurn(t *testing.T) {
	l := newLibrary(t)
	c, _ := l.visit(3)
	l.must(l.look(c, 5))
	first, _ := l.occupy(0), l.occupy(2)
	c, _ = l.visit(3)
	ended := l.queue(c, 10, 1)
	l.must(l.look(c, 20)) // recent
	l.must(l.look(c, 5))  // kept
	l.must(c.Call(l.ctx, wire.CallWho, nil, nil))
	if len(ended) > 0 {
		t.Fatal("three calls have two turns")
	}
	first.end()
	l.must(<-ended)
}

func TestAUserHasOneTurnOfTheArchive(t *testing.T) { faketime.Test(t, testAUserHasOneTurnOfTheArchive) }

func testAUserHasOneTurnOfTheArchive(t *testing.T) {
	l := newLibrary(t)
	first := l.occupy(0)
	same, _ := l.visit(1)
	ended := l.queue(same, 10, 3)
	other, _ := l.visit(2)
	l.must(l.look(other, 15))
	if len(ended) > 0 {
		t.Fatal("a user has two turns")
	}
	first.end()
	for range 3 {
		l.must(<-ended)
	}
}

func TestCallsLeaveWithTheirClient(t *testing.T) { faketime.Test(t, testCallsLeaveWithTheirClient) }

func testCallsLeaveWithTheirClient(t *testing.T) {
	l := newLibrary(t)
	l.occupy(0)
	l.occupy(2)
	c, served := l.visit(3)
	l.queue(c, 10, archiveCalls+2) // so that the front does not read the connection's end
	c.Close()
	select {
	case <-served.Done():
	case <-l.ctx.Done():
		t.Fatal("they still wait")
	}
}

func TestWorkStopsWhenItsClientHasGone(t *testing.T) {
	faketime.Test(t, testWorkStopsWhenItsClientHasGone)
}

func testWorkStopsWhenItsClientHasGone(t *testing.T) {
	l := newLibrary(t)
	s, client := connected(l.ctx, t)
	turn := &archivePermit{frontend: l.Frontend, conn: s.conn}
	l.must(turn.pace())
	for client.Close(); turn.pace() == nil; time.Sleep(time.Millisecond) {
		l.must(l.ctx.Err())
	}
}

// refilledBlocks is as much of a block store as a status needs.
type refilledBlocks struct{ Blocks }

func (refilledBlocks) Refilled() bool             { return true }
func (refilledBlocks) MadeUpFor() []format.NodeID { return nil }

// Swept may read the ledger's database, which panics once it is closed.
func TestAClosedFrontendGivesAStatusThatNeedsNoLedger(t *testing.T) {
	c := newBusyScene(t, time.Millisecond)
	c.Blocks = refilledBlocks{}
	c.Condition = func() (bool, bool, string) { return false, false, "" }
	c.Disk = func() (uint64, uint64) { return 0, 0 }
	c.Swept = func() uint64 { return 7 }
	if got := c.status().Swept; got != 7 {
		t.Errorf("while it is open, it has swept up to %d", got)
	}
	c.stop()
	c.Swept = func() uint64 { t.Error("it asks the collector of a ledger that may be closed"); return 7 }
	if got := c.status(); got.Size != c.tip.Size() || got.Swept != 0 {
		t.Errorf("once it is closed, it has the size %d and has swept up to %d", got.Size, got.Swept)
	}
}
