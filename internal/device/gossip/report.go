package gossip

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Every device and job reports its receipt to the listeners that the policy names, and is shown theirs. These stay true:
//
//   - Nothing that a listener sends or withholds makes the caller sign a structure, ask a server, or hold up a result or its exit.
//     So no receipt becomes a floor there: it is the listener that has the servers prove each one.
//   - Only what nodes have signed raises an alarm.
//   - Whole notes, which grow with the team, follow only if a receipt shows a fork or cannot be placed.
const reportService wire.Service = "forkguard1/reports"

const (
	minReportInterval = 10 * time.Second
	// reportsPerSecond is what each listener gets if all enrolled devices are at work. The interval grows to keep to that.
	reportsPerSecond = 100
	maxPassedOn      = 4
	maxAnswerBytes   = 32 << 10
)

// An answer is what a listener says to a receipt.
type answer struct {
	Placement verify.Placement
	// Behind says that it has an alarm, or that the servers keep it waiting. It then passes on
	// other callers' receipts, so that servers cannot hide a fork by cutting the listeners off.
	Behind   bool
	Own      *format.Receipt
	PassedOn []format.Receipt
}

func (a *answer) Code(c *codec.Coder) {
	codec.Uint(c, &a.Placement)
	c.Bool(&a.Behind)
	codec.Option(c, &a.Own)
	codec.List(c, &a.PassedOn, maxPassedOn)
}

// A Placer is a Device that can judge receipts. Most methods are those of package device.
type Placer interface {
	Device
	Receipt() *format.Receipt
	UnsealedNote(disputed uint64) string
	Place(*format.Receipt) verify.Placement
	Refresh(context.Context) error
	ProveReceipt(context.Context, *format.Receipt) error
	TraceReceipt(context.Context, *format.Receipt) error
	KnownPolicy() *state.Policy
	PolicyNews() <-chan struct{}
	// LearnPolicy makes a read if a node says that the policy has changed, but asks at most once a second.
	LearnPolicy(context.Context)
	// Unproved returns what SetUnproved was last given, in any process.
	Unproved() ([]format.Receipt, error)
	SetUnproved([]format.Receipt) error
	Warn(error)
	// WarnOfFork tells somebody of a receipt that shows a fork or a restore.
	WarnOfFork(*format.Receipt, error)
}

// A Reporter is a device's part as a caller.
type Reporter struct {
	Device   Placer
	Endpoint func() *wire.Endpoint
	Self     format.PublicKey
	// SendsDatagrams lets it reach the network other than through Endpoint.
	SendsDatagrams bool
	// TakeTurn reports whether an earlier process has left the first call to this one.
	TakeTurn func(within time.Duration) bool
	// Record is told of each verdict, with the listener's key and head.
	Record  func(format.PublicKey, format.Head, verify.Verdict)
	Trouble func(error)

	cancel    context.CancelFunc
	datagrams datagramSender
	inherited format.Head // of the receipt that an earlier process left

	mu        sync.Mutex // is held while the home may be written to
	confirmed format.Head
}

// Start begins to report, in the background.
func (r *Reporter) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	r.cancel = cancel
	if receipt := r.Device.Receipt(); receipt != nil {
		r.inherited = receipt.Head()
	}
	go r.run(ctx)
}

// Stop sends the last receipt as a datagram, since a short command is over before any handshake. It waits for no listener.
func (r *Reporter) Stop() {
	r.cancel()
	r.mu.Lock()
	defer r.mu.Unlock()
	receipt := r.Device.Receipt()
	isNews := receipt != nil && receipt.Head() != r.inherited && receipt.Head() != r.confirmed
	if isNews && r.SendsDatagrams && !r.Device.Alarmed() {
		r.datagrams.send(r.listeners(), receipt)
	}
}

func (r *Reporter) unlessStopped(ctx context.Context, do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ctx.Err() == nil {
		do()
	}
}

// listeners returns the others that the policy names, in a random order.
func (r *Reporter) listeners() (all []peer) {
	p := r.Device.KnownPolicy()
	if p == nil {
		return nil
	}
	for _, i := range rand.Perm(len(p.Listeners)) {
		l := p.Listeners[i]
		if key := p.Devices[l.Device].Key; key != r.Self {
			all = append(all, peer{key, l.Addr})
		}
	}
	return all
}

func reportInterval(p *state.Policy) time.Duration {
	capacity := reportsPerSecond * max(len(p.Listeners), 1)
	return max(minReportInterval, time.Duration(len(p.Devices))*time.Second/time.Duration(capacity))
}

func (r *Reporter) run(ctx context.Context) {
	var due <-chan time.Time // nil while a call may be made
	isFirst := true
	for {
		listeners := r.listeners()
		if r.SendsDatagrams {
			r.datagrams.lookUp(ctx, listeners)
		}
		if len(listeners) > 0 && due == nil {
			every := reportInterval(r.Device.KnownPolicy())
			hasTurn := !isFirst
			if isFirst {
				r.unlessStopped(ctx, func() { hasTurn = r.TakeTurn(every) })
			}
			if hasTurn {
				r.round(ctx, listeners)
			}
			isFirst = false
			due = time.After(every/2 + rand.N(every))
		}
		select {
		case <-ctx.Done():
			return
		case <-r.Device.PolicyNews():
		case <-due:
			due = nil
		}
	}
}

// round goes on until a listener that keeps up has the receipt. A device calls nobody while it is idle
// and its receipt is confirmed, or has an alarm.
func (r *Reporter) round(ctx context.Context, listeners []peer) {
	for _, l := range listeners {
		receipt := r.Device.Receipt()
		isNews := receipt != nil && receipt.Head() != r.confirmed
		if !isNews || r.Device.Alarmed() {
			return
		}
		err := r.call(ctx, l, receipt)
		if err == nil || ctx.Err() != nil {
			return
		}
		r.unlessStopped(ctx, func() { r.Trouble(fmt.Errorf("the listener at %s: %w", l.Addr, err)) })
	}
}

func (r *Reporter) call(ctx context.Context, l peer, receipt *format.Receipt) error {
	limit, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	conn, err := r.Endpoint().Dial(limit, l.Addr, l.Key, reportService)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(limit, func() { conn.Close() })()
	var in answer
	if err := errors.Join(conn.Send(0, receipt), receiveAtMost(conn, maxAnswerBytes, &in)); err != nil {
		return err
	}
	theirs := verify.Unplaced
	r.unlessStopped(ctx, func() { theirs = r.judge(l, receipt, &in) })
	if in.Own != nil && (needsNotes(theirs) || needsNotes(in.Placement)) {
		r.swapNotes(ctx, conn, in.Own)
	}
	switch {
	case in.Placement == verify.Unplaced:
		return errors.New("it cannot place this device's receipt yet")
	case in.Behind:
		return errors.New("it has an alarm, or the servers keep it waiting")
	}
	return nil
}

func needsNotes(p verify.Placement) bool { return p == verify.Unplaced || p == verify.Elsewhere }

// judge returns where the listener's own receipt lies.
func (r *Reporter) judge(l peer, sent *format.Receipt, in *answer) verify.Placement {
	for i := range in.PassedOn {
		r.Device.Place(&in.PassedOn[i])
	}
	if in.Own == nil {
		return verify.Unplaced
	}
	theirs := r.Device.Place(in.Own)
	switch {
	case theirs == verify.Elsewhere:
		r.Record(l.Key, in.Own.Head(), verify.Forked)
	case in.Behind || theirs == verify.Unplaced:
	case in.Placement == verify.OnHistory:
		r.confirmed = sent.Head()
		r.Record(l.Key, in.Own.Head(), verify.Consistent)
	case theirs == verify.OnHistory:
		r.Record(l.Key, in.Own.Head(), verify.Consistent)
	}
	return theirs
}

// swapNotes lets the side with the shorter history see the fork too. A note that shows none is dropped.
func (r *Reporter) swapNotes(ctx context.Context, conn *wire.Conn, theirs *format.Receipt) {
	var out, in message
	r.unlessStopped(ctx, func() { out.Note = r.Device.UnsealedNote(theirs.Size()) })
	if errors.Join(conn.Send(0, &out), receive(conn, &in)) == nil && r.Device.Rebut(in.Note) != "" {
		r.unlessStopped(ctx, func() { r.Device.Judge(expiredContext(), Received{From: conn.Peer, Note: in.Note}) })
	}
}

func receiveAtMost(conn *wire.Conn, limit int, v codec.Value) error {
	_, size, err := conn.Peek()
	if err != nil {
		return err
	}
	if size > limit {
		return fmt.Errorf("%w: a message of %d bytes", codec.ErrMalformed, size)
	}
	return receive(conn, v)
}
