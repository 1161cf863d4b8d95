package rebuild

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

// Service is the one whose connections Serve takes. It is open to members of any cluster of the file system.
const Service wire.Service = "forkguard2/rebuild"

const (
	dialTimeout = 5 * time.Second
	// silenceLimit is how long a node may take for one frame. It may have to write a checkpoint first.
	silenceLimit = 2 * time.Minute
)

// A Report is what one node has left.
type Report struct {
	Cluster     Cluster // that its data is from
	LastWorking Cluster // the newest that it knows to have worked
	Ready       bool    // it is in a cluster that works
	Head        format.Head
	// Partial says that its ledger has stopped while catching up, and so stands at no entry of the log.
	Partial bool
	// Index and Term are those of the last entry in its ledger. Term is 0 if it is not known.
	Index, Term uint64
	Policy      uint64
	Listed      []format.Node // by that policy
	Known       []format.Node // as the node calls them
}

func (r *Report) Code(c *codec.Coder) {
	r.Cluster.Code(c)
	r.LastWorking.Code(c)
	c.Flags(&r.Ready, &r.Partial)
	r.Head.Code(c)
	for _, n := range []*uint64{&r.Index, &r.Term, &r.Policy} {
		codec.Uint(c, n)
	}
	codec.List(c, &r.Listed, format.MaxNodes)
	codec.List(c, &r.Known, format.MaxNodes)
}

// A Survivor is a node, as one connection sees it.
type Survivor interface {
	// Freeze stops the node's log until the connection ends. It fails if the node is in a cluster that works.
	Freeze() error
	Report() (Report, error)
	Holds(format.Head) (bool, error)
	Tail(index, term uint64) raftlog.Tail
	// Accept stores an order, which a frozen node carries out when the connection ends.
	Accept(order Order, tail [][]byte) error
}

// Each request is one frame, and so is each answer. Entries follow them one to a frame.
const (
	kindFreeze wire.Kind = iota
	kindReport
	kindHolds
	kindTail
	kindAccept
	kindEntry
	kindEnd
	kindAnswer
	kindError
)

func tailRequest(index, term *uint64) codec.Value {
	return codec.Func(func(c *codec.Coder) {
		codec.Uint(c, index)
		codec.Uint(c, term)
	})
}

func tailSummary(t *raftlog.Tail) codec.Value {
	return codec.Func(func(c *codec.Coder) {
		c.Flags(&t.Fits, &t.Unreachable)
		codec.Uint(c, &t.LastTerm)
		codec.Uint(c, &t.LastIndex)
	})
}

func flag(b *bool) codec.Value { return codec.Func(func(c *codec.Coder) { c.Bool(b) }) }

func blob(b *[]byte) codec.Value {
	return codec.Func(func(c *codec.Coder) { c.Bytes(b, math.MaxInt32) })
}

// A link is either end of a connection.
type link struct{ *wire.Conn }

func (k link) recv() (wire.Kind, []byte, error) {
	defer time.AfterFunc(silenceLimit, func() { k.Close() }).Stop()
	return k.Recv()
}

func (k link) sendEntries(entries [][]byte) error {
	for i := range entries {
		if err := k.Send(kindEntry, blob(&entries[i])); err != nil {
			return err
		}
	}
	return k.Send(kindEnd, wire.Nothing)
}

func (k link) recvEntries() (entries [][]byte, err error) {
	for {
		kind, body, err := k.recv()
		if err != nil || kind == kindEnd {
			return entries, err
		}
		var entry []byte
		if err := codec.Decode(body, blob(&entry)); err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
}

// Serve answers a member until it hangs up.
func Serve(conn *wire.Conn, s Survivor) {
	k := link{conn}
	for {
		kind, body, err := k.Recv()
		if err != nil {
			return
		}
		if err := k.answer(s, kind, body); err != nil {
			k.Send(kindError, blob(new([]byte(err.Error()))))
			return
		}
	}
}

func (k link) answer(s Survivor, kind wire.Kind, body []byte) (err error) {
	var answer codec.Value = wire.Nothing
	switch kind {
	case kindFreeze:
		err = s.Freeze()
	case kindReport:
		var report Report
		report, err = s.Report()
		answer = &report
	case kindHolds:
		var head format.Head
		if err := codec.Decode(body, &head); err != nil {
			return err
		}
		var held bool
		held, err = s.Holds(head)
		answer = flag(&held)
	case kindTail:
		var index, term uint64
		if err := codec.Decode(body, tailRequest(&index, &term)); err != nil {
			return err
		}
		tail := s.Tail(index, term)
		return errors.Join(k.Send(kindAnswer, tailSummary(&tail)), k.sendEntries(tail.Entries))
	case kindAccept:
		err = k.accept(s, body)
	default:
		err = errors.New("an unknown request")
	}
	if err != nil {
		return err
	}
	return k.Send(kindAnswer, answer)
}

func (k link) accept(s Survivor, body []byte) error {
	var order Order
	if err := codec.Decode(body, &order); err != nil {
		return err
	}
	tail, err := k.recvEntries()
	if err != nil {
		return err
	}
	return s.Accept(order, tail)
}

// A Site is a node that answers.
type Site struct {
	Node format.Node
	Report
	Fate Fate
	// AheadInVain says that its log starts beyond the plan's ledger, so that updates were saved which no node has.
	AheadInVain bool

	link link
}

// visit asks a node for its report. The connection lasts until ctx ends.
func visit(ctx context.Context, e *wire.Endpoint, n format.Node) (*Site, error) {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := e.Dial(dialing, n.Addr, n.Key, Service)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	conn.LimitStalls(silenceLimit)
	s := &Site{Node: n, link: link{conn}}
	return s, s.call(kindReport, wire.Nothing, &s.Report)
}

func (s *Site) call(kind wire.Kind, request, answer codec.Value) error {
	if err := s.link.Send(kind, request); err != nil {
		return s.blame(err)
	}
	return s.await(answer)
}

func (s *Site) await(answer codec.Value) error {
	kind, body, err := s.link.recv()
	if err != nil {
		return s.blame(fmt.Errorf("the connection has ended, so see that it runs, and try again: %w", err))
	}
	if kind == kindError {
		var text []byte
		codec.Decode(body, blob(&text))
		return s.blame(fmt.Errorf("%.500q", text))
	}
	return s.blame(codec.Decode(body, answer))
}

func (s *Site) blame(err error) error {
	if err == nil {
		return nil
	}
	return &NodeError{fmt.Errorf("node %d: %w", s.Node.ID, err)}
}

// A NodeError says that a node has not answered as it should. It may be restarting, as it does once a rebuild that froze it has ended.
type NodeError struct{ error }

func (e *NodeError) Unwrap() error { return e.error }

// freeze also renews the report, which is final from then on.
func (s *Site) freeze() error {
	if err := s.call(kindFreeze, wire.Nothing, wire.Nothing); err != nil {
		return err
	}
	s.Report = Report{}
	return s.call(kindReport, wire.Nothing, &s.Report)
}

func (s *Site) holds(head format.Head) (held bool, err error) {
	err = s.call(kindHolds, &head, flag(&held))
	return held, err
}

func (s *Site) tail(index, term uint64) (t raftlog.Tail, err error) {
	if err := s.call(kindTail, tailRequest(&index, &term), tailSummary(&t)); err != nil {
		return t, err
	}
	t.Entries, err = s.link.recvEntries()
	return t, s.blame(err)
}

func (s *Site) accept(plan Plan, tail [][]byte) error {
	if err := errors.Join(s.link.Send(kindAccept, &Order{plan, s.Fate}), s.link.sendEntries(tail)); err != nil {
		return s.blame(err)
	}
	return s.await(wire.Nothing)
}
