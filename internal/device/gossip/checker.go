package gossip

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

const (
	maxWaiting = 8192    // receipts that await their proof
	maxProved  = 1 << 16 // heads that are remembered at least
	// proofsAtOnce leaves one of a user's calls to the archive for spot checks.
	proofsAtOnce = 3
	// checkPause bounds the reads that callers can cause, each of which is a ticket in the history.
	checkPause  = 250 * time.Millisecond
	behindAfter = 3 * time.Second
	// These lie between warnings of receipts from another generation.
	firstQuiet   = time.Minute
	longestQuiet = time.Hour
)

// A checker is a listener's part in reports. Each receipt that it takes ends in proof, an alarm, a floor or a warning, unless
// the process is killed within seconds. It drops none to make room, but says that it is behind, and the caller turns to another.
// It knows nothing of callers, so jobs and strangers cost it the same.
type checker struct {
	device   Placer
	wake     chan struct{}
	unplaced chan *format.Receipt // from datagrams
	noting   chan struct{}        // a slot for each exchange of whole notes

	mu           sync.Mutex
	waiting      map[format.Head]*format.Receipt
	waitingSince time.Time                   // none has waited longer
	proved       [2]map[format.Head]struct{} // the newer ones, and the older
	latest       []format.Receipt            // of different devices, to pass on
	largest      []format.Receipt            // the one of most epochs that is on its own history, if any
}

func newChecker(device Placer) *checker {
	return &checker{
		device: device, wake: make(chan struct{}, 1), unplaced: make(chan *format.Receipt, 16), noting: make(chan struct{}, maxStrangers),
		waiting: map[format.Head]*format.Receipt{}, proved: [2]map[format.Head]struct{}{{}, {}},
	}
}

// start takes datagrams at the port of a TCP address, and checks receipts, until ctx ends or stop is called.
func (c *checker) start(ctx context.Context, addr net.Addr) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	kept := c.takeKept()
	running.Go(func() { c.keepWaiting(ctx, kept) })
	running.Go(func() { c.run(ctx) })
	running.Go(func() { c.traceUnplaced(ctx) })
	if tcp, ok := addr.(*net.TCPAddr); ok {
		conn, err := net.ListenUDP("udp", (*net.UDPAddr)(tcp))
		if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
			running.Go(func() { receiveDatagrams(conn, c.takeDatagram) })
		} else {
			c.device.Warn(fmt.Errorf("short commands will not be heard: %w", err))
		}
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (c *checker) takeDatagram(r *format.Receipt) {
	if c.take(r) == verify.Unplaced {
		select {
		case c.unplaced <- r:
		default:
		}
	}
}

func (c *checker) place(r *format.Receipt) verify.Placement {
	placement := c.device.Place(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	if placement == verify.OnHistory && (c.largest == nil || r.Size() > c.largest[0].Size()) {
		c.largest = []format.Receipt{*r}
	}
	return placement
}

// take places a receipt, and keeps it if that does not settle it.
func (c *checker) take(r *format.Receipt) verify.Placement {
	placement := c.place(r)
	if placement != verify.Ahead && placement != verify.Unpinned {
		return placement
	}
	head := r.Head()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, proved := range c.proved {
		if _, ok := proved[head]; ok {
			return verify.OnHistory
		}
	}
	others := slices.DeleteFunc(c.latest, func(old format.Receipt) bool { return old.Device == r.Device })
	c.latest = append(others[max(len(others)-maxPassedOn+1, 0):], *r)
	if len(c.waiting) == 0 {
		c.waitingSince = time.Now()
	}
	if len(c.waiting) < maxWaiting {
		c.waiting[head] = r
	}
	c.wakeUp()
	return placement
}

func (c *checker) wakeUp() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// isLate reports whether the servers keep it waiting. The mutex is held.
func (c *checker) isLate() bool {
	return len(c.waiting) > 0 && time.Since(c.waitingSince) > behindAfter
}

func (c *checker) answerTo(r *format.Receipt) *answer {
	a := &answer{Placement: c.take(r), Own: c.device.Receipt()}
	hasAlarm := c.device.Alarmed()
	c.mu.Lock()
	defer c.mu.Unlock()
	a.Behind = hasAlarm || c.isLate() || len(c.waiting) == maxWaiting
	if hasAlarm {
		// Its own receipt may be from before the fork. And a victim's would stop colleagues, and tell nobody anything new.
		a.PassedOn = c.largest
	} else if a.Behind {
		a.PassedOn = slices.Clone(c.latest)
	}
	return a
}

// serve answers one caller, who stays within a stranger's limits.
func (c *checker) serve(ctx context.Context, conn *wire.Conn) {
	receipt := new(format.Receipt)
	if receive(conn, receipt) != nil {
		return
	}
	a := c.answerTo(receipt)
	if a.Placement == verify.Unplaced {
		c.device.LearnPolicy(ctx) // it may be the listener that has missed a new node or a resume
		a = c.answerTo(receipt)
	}
	if conn.Send(0, a) != nil {
		return
	}
	if _, _, err := conn.Peek(); err != nil {
		return
	}
	select {
	case c.noting <- struct{}{}:
		c.swapNotes(conn)
		<-c.noting
	default:
	}
}

// swapNotes gives a whole note only to a caller who shows a fork.
func (c *checker) swapNotes(conn *wire.Conn) {
	conn.Allow(format.MaxNote)
	var in message
	if receive(conn, &in) != nil {
		return
	}
	if rebuttal := c.device.Rebut(in.Note); rebuttal != "" {
		c.device.Judge(expiredContext(), Received{From: conn.Peer, Note: in.Note})
		conn.Send(0, &message{Note: rebuttal})
	}
}

// run has the servers prove what waits, until ctx ends.
func (c *checker) run(ctx context.Context) {
	c.device.LearnPolicy(ctx) // it may have been named since it last worked
	for hasWarned := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		err := c.check(ctx)
		if c.device.Alarmed() {
			for _, r := range c.batch() {
				c.place(r)
			}
			return
		}
		if err != nil && ctx.Err() == nil {
			if !hasWarned {
				c.device.Warn(fmt.Errorf("colleagues' receipts await the servers' proof: %w", err))
			}
			c.wakeUp()
		}
		hasWarned = err != nil
		select {
		case <-ctx.Done():
		case <-time.After(checkPause):
		}
	}
}

// traceUnplaced sees to the datagrams that the window cannot judge, until ctx ends. Their senders have gone, so no notes
// can follow. A fork across a resume ends in a warning, which is repeated ever more rarely while such receipts keep coming.
func (c *checker) traceUnplaced(ctx context.Context) {
	var quietUntil time.Time
	for quietFor := firstQuiet; ; {
		var r *format.Receipt
		select {
		case <-ctx.Done():
			return
		case r = <-c.unplaced:
		}
		c.device.LearnPolicy(ctx)
		if c.take(r) != verify.Unplaced || time.Now().Before(quietUntil) {
			continue
		}
		switch err := c.device.TraceReceipt(ctx, r); {
		case err == nil:
			c.take(r) // the listener may have caught up
		case ctx.Err() == nil:
			c.device.WarnOfFork(r, err)
			quietUntil = time.Now().Add(quietFor)
			quietFor = min(2*quietFor, longestQuiet)
		}
	}
}

// checkTimeout is how soon a listener warns that the servers keep it waiting.
const checkTimeout = 30 * time.Second

// check settles the receipts that have come so far, with one fresh read for all.
func (c *checker) check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	began := time.Now()
	batch := c.batch()
	isAhead := func(r *format.Receipt) bool { return c.device.Place(r) == verify.Ahead }
	if slices.ContainsFunc(slices.Collect(maps.Values(batch)), isAhead) {
		if err := c.device.Refresh(ctx); err != nil {
			return err
		}
	}
	proving, ctx := errgroup.WithContext(ctx)
	proving.SetLimit(proofsAtOnce)
	for head, r := range batch {
		proving.Go(func() error { return c.settle(ctx, head, r) })
	}
	if err := proving.Wait(); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if began.After(c.waitingSince) {
		c.waitingSince = began
	}
	return nil
}

func (c *checker) batch() map[format.Head]*format.Receipt {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.waiting)
}

func (c *checker) settle(ctx context.Context, head format.Head, r *format.Receipt) error {
	err := c.device.ProveReceipt(ctx, r)
	if err != nil && !errors.Is(err, verify.ErrStaleNote) {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waiting, head)
	if len(c.proved[0]) == maxProved {
		c.proved = [2]map[format.Head]struct{}{{}, c.proved[0]}
	}
	if err == nil {
		c.proved[0][head] = struct{}{}
	}
	return nil
}
