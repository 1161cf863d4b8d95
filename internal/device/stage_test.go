package device

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/meter"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// Alice is the administrator, and Bob the device under test.
const alice, bob, carol format.DeviceID = 0, 1, 2

var (
	team   = fx.NewTeam(0, 1, 2)
	seal   = format.Structure{Op: format.OpSeal}
	rotate = format.Edits{Keys: []format.ZoneKey{{ID: 1}}}
)

// A stage has no sessions: the test hands Bob each reply, and so decides every race.
type stage struct {
	*fx.Server
	t     *testing.T
	ctx   context.Context
	alice *verify.Client
	bob   *Device
	who   func() format.DeviceID                 // answers CallWho
	lie   func(codec.Value) (codec.Value, error) // may replace an answer about the past
	delay func(*wire.Conn)                       // comes before each answer of the archive

	answers map[wire.Kind]codec.Value // given whatever is asked

	addr atomic.Value // where Bob's calls go
}

func newStage(t *testing.T) *stage {
	s := emptyStage(t)
	s.bob.verifier.DurableState = team.Client(bob).DurableState
	s.bob.policyChanged()
	return s
}

// emptyStage is one on which Bob has never met a server.
func emptyStage(t *testing.T) *stage {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	s := &stage{Server: team.Server(), t: t, ctx: ctx, alice: team.Client(alice)}
	l := fx.Must(net.Listen("tcp", "127.0.0.1:0"))
	s.addr.Store(l.Addr().String())
	go wire.NewEndpoint(team.Node, nil).Serve(ctx, l, []wire.Service{wire.Archive}, func(c *wire.Conn) {
		wire.ServeRPC(c, 4, func(kind wire.Kind, request []byte) (codec.Value, error) {
			if s.delay != nil {
				s.delay(c)
			}
			return s.archive(kind, request)
		})
	})
	dial := func(context.Context, string) (net.Conn, error) { return net.Dial("tcp", s.addr.Load().(string)) }
	s.bob = fx.Must(Open(Config{
		Dir: t.TempDir(), Key: team.Keys[bob], FS: team.Policy.FS, Nodes: team.Policy.Nodes,
		Endpoint: wire.NewEndpoint(team.Keys[bob], new(meter.Traffic).Dialer(dial)), // as package client wraps it
	}))
	t.Cleanup(func() {
		cancel()
		s.bob.Close(ctx)
		l.Close()
		s.Close()
	})
	return s
}

func (s *stage) acceptSession() *wire.Conn { return <-s.listenForSessions() }

// listenForSessions lets Bob have sessions after all, in place of the archive, and yields the node's end of each.
func (s *stage) listenForSessions() <-chan *wire.Conn {
	l := fx.Must(net.Listen("tcp", "127.0.0.1:0"))
	s.t.Cleanup(func() { l.Close() })
	conns := make(chan *wire.Conn)
	go wire.NewEndpoint(team.Node, nil).Serve(s.ctx, l, []wire.Service{wire.Session}, func(c *wire.Conn) {
		select {
		case conns <- c:
		case <-s.ctx.Done():
		}
		<-s.ctx.Done()
	})
	s.locked(func(d *Device) { d.session.watch.BePatient(time.Now().Add(time.Hour)) }) // so that he does not hang up on a slow test
	s.addr.Store(l.Addr().String())
	return conns
}

func (s *stage) archive(kind wire.Kind, request []byte) (codec.Value, error) {
	if answer := s.answers[kind]; answer != nil {
		return answer, nil
	}
	switch kind {
	case wire.CallWho:
		return &wire.Who{Genesis: team.Genesis.Amendment, Device: s.who()}, nil
	case wire.CallGrants:
		return new(wire.Grants), nil
	}
	answer, err := s.past(kind, request)
	if err == nil && s.lie != nil {
		return s.lie(answer)
	}
	return answer, err
}

// past answers a question about the history truthfully.
func (s *stage) past(kind wire.Kind, request []byte) (codec.Value, error) {
	var (
		r       wire.Range
		records wire.Records
		look    wire.OldQuery
		trace   wire.Trace
		compare wire.Compare
	)
	decodes := func(v codec.Value) bool { return codec.Decode(request, v) == nil }
	switch {
	case kind == wire.CallConsistency && decodes(&r):
		return s.History.ConsistencyProof(r.From, r.To), nil
	case kind == wire.CallPolicy && decodes(&r):
		return new(wire.Amendments(s.History.Amendments(r.From, r.To))), nil
	case kind == wire.CallStatus:
		return new(wire.NodeStatus), nil
	case kind == wire.CallHorizon && decodes(&r):
		return s.Archive().HorizonProof(r.To)
	case kind == wire.CallExcerpt && decodes(&records):
		return s.Archive().Excerpt(records.From, records.To, records.Head)
	case kind == wire.CallRecords && decodes(&records):
		return s.Past.Records(records.From, records.To, records.Head)
	case kind == wire.CallOldState && decodes(&look):
		return s.Archive().OldState(look.At, look.Head, look.Queries)
	case kind == wire.CallCompare && decodes(&compare):
		return s.Archive().Compare(compare.At, compare.Head, compare.Dir, compare.After)
	case kind == wire.CallTrace && decodes(&trace):
		return s.Archive().Trace(trace.At, trace.Head, trace.Path)
	}
	return nil, errors.New("unexpected call")
}

// locked runs a step with Bob's mutex held.
func (s *stage) locked(step func(d *Device)) {
	s.bob.mu.Lock()
	defer s.bob.mu.Unlock()
	step(s.bob)
}

// until waits for a condition, which it checks with Bob's mutex held.
func (s *stage) until(what string, holds func(d *Device) bool) {
	s.t.Helper()
	for done := false; !done; time.Sleep(time.Millisecond) {
		if s.ctx.Err() != nil {
			s.t.Fatal("it never happened that", what)
		}
		s.locked(func(d *Device) { done = holds(d) })
	}
}

// restart closes Bob with no server to help, and opens his home again.
func (s *stage) restart() {
	s.bob.Close(s.ended())
	s.bob = fx.Must(Open(s.bob.config))
}

// read has an honest server answer a read.
func (s *stage) read(ctx context.Context, r ReadRequest) (reading *ReadResult, err error) {
	s.serve(func() { reading, err = s.bob.Read(ctx, r) })
	return reading, err
}

func leasedStat(path string) ReadRequest {
	return ReadRequest{Leased: true, Queries: []format.Query{{Kind: format.Stat, Path: fx.Path(path)}}}
}

// ended returns a context that has run out.
func (s *stage) ended() context.Context {
	ctx, cancel := context.WithCancel(s.ctx)
	cancel()
	return ctx
}

// do sees another device's structure through, on some server.
func do(on *fx.Server, c *verify.Client, structure format.Structure) {
	fx.Must(c.Accept(on.Answer(c, nil, on.Size(), nil)))
	on.OrderOps(c.SignCounted(structure))
	fx.Must(c.Accept(on.Answer(c, nil, on.Size(), nil)))
}

func (s *stage) save(changes ...format.Change) {
	do(s.Server, s.alice, fx.Update(s.alice.Policy, changes...))
	s.alice.Finish()
}

func (s *stage) amend(e format.Edits) {
	do(s.Server, s.alice, format.Structure{Op: format.OpAmend, Amendment: team.Amendment(s.alice.Policy, alice, e)})
}

func (s *stage) submit(changes ...format.Change) *PendingUpdate {
	return fx.Must(s.bob.Submit(s.ctx, func(*state.Policy) (Draft, error) { return Draft{Changes: changes}, nil }))
}

// view returns what Bob knows, and the reads that he awaits.
func (s *stage) view() (*verify.Client, map[uint64]*verify.Op) {
	s.bob.mu.Lock()
	defer s.bob.mu.Unlock()
	reads := map[uint64]*verify.Op{}
	for id, r := range s.bob.reader.reads {
		reads[id] = r.op
	}
	return &verify.Client{DurableState: s.bob.verifier.DurableState, Device: s.bob.verifier.Device}, reads
}

func (s *stage) pending() []*verify.Op {
	c, _ := s.view()
	return c.Pending
}

// awaitRead returns the one read that Bob is about to make.
func (s *stage) awaitRead() (uint64, *verify.Op) {
	for ; s.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		_, reads := s.view()
		for id, op := range reads {
			return id, op
		}
	}
	s.t.Fatal("no read came")
	return 0, nil
}

func (s *stage) send(r *proof.Reply) error {
	_, err := s.bob.session.accept(&wire.Reply{Reply: *r}, 0)
	return err
}

// answer tells Bob the truth about all that has been ordered.
func (s *stage) answer() {
	s.t.Helper()
	c, reads := s.view()
	err := s.send(s.Answer(c, nil, s.Size(), reads))
	if err == nil {
		return
	}
	_, awaited := s.view()
	for id := range reads {
		if awaited[id] == nil { // He dropped an abandoned read between sessions, when no real answer can come.
			s.answer()
			return
		}
	}
	s.t.Fatal(err)
}

func (s *stage) void(op *verify.Op) {
	s.Order([]epoch.Entry{{Structure: op.Structure, Void: true}})
}

// serve is an honest server for as long as work takes.
func (s *stage) serve(work func()) {
	s.t.Helper()
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
		}
		c, reads := s.view()
		ops := c.Pending[:len(c.Pending):len(c.Pending)]
		for _, op := range reads {
			ops = append(ops, op)
		}
		if len(ops) > 0 {
			s.OrderOps(ops...)
			s.answer()
		}
	}
}

func (s *stage) wait(p *PendingUpdate) (saved SaveResult, err error) {
	s.t.Helper()
	s.serve(func() { saved, err = p.Wait(s.ctx) })
	return saved, err
}

func (s *stage) exists(path string) bool {
	return s.History.Tip().State.Query(new(merkle.Walk), &format.Query{Path: fx.Path(path)}).Status == format.OK
}

func noteOf(c *verify.Client) string { return FormatNote(c.Note(team.Policy.FS)) }
