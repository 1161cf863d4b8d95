// Package gossip lets devices swap notes with each other, so that a fork is
// found without anyone remembering to look. No server takes part, or can forge
// or read an exchange: each end proves its key, and only colleagues get whole notes.
// All devices report to the policy's listeners (report.go, checker.go). Those that are given peers swap whole notes too.
package gossip

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

const (
	maxAnswered  = 16 // exchanges at once
	maxPerDevice = 3
	maxStrangers = 4 // answered at once, besides
	// exchangeTimeout is how long an exchange may take, and then the judging of its note.
	exchangeTimeout = 5 * time.Second
	// sealWait is how long a device waits to seal, when asked for a sealed note.
	sealWait = time.Second
)

// A Device is the one that gossips.
type Device interface {
	// Note returns its note, sealed if that can be done before ctx ends.
	Note(ctx context.Context) string
	// HeadNote returns a note that says no more than its head and its charter.
	HeadNote() string
	// Enrolled reports whether a key is a colleague's.
	Enrolled(ctx context.Context, key format.PublicKey) bool
	// Rebut returns a whole note that shows a fork to another's author, or "" if there is none. It changes nothing.
	Rebut(note string) string
	// Judge is given each note that comes by itself.
	Judge(ctx context.Context, got Received)
	// Alarmed reports whether it has stopped work.
	Alarmed() bool
}

// A Gossip is one device's part.
type Gossip struct {
	Device   Device
	Placer   Placer // the same device, or nil if it takes no reports
	Endpoint *wire.Endpoint
	Self     format.PublicKey
	// Instance tells the running device from a copy of its home, which has the same key.
	Instance [16]byte

	addressBook
}

// Ask swaps notes with the device at addr, in one round trip after the handshake.
func (g *Gossip) Ask(ctx context.Context, addr, note string) (Received, error) {
	return g.exchange(ctx, peer{Addr: addr}, &message{Note: note, Sealed: true})
}

// Run answers at l, unless that is nil, and asks one peer about every so often,
// until ctx ends. seeds are addresses to start from. trouble hears of failures.
func (g *Gossip) Run(ctx context.Context, l net.Listener, seeds []string, every time.Duration, trouble func(error)) {
	var port uint16
	var running sync.WaitGroup
	defer running.Wait()
	if l != nil {
		if tcp, ok := l.Addr().(*net.TCPAddr); ok {
			port = uint16(tcp.Port)
		}
		context.AfterFunc(ctx, func() { l.Close() })
		running.Go(func() { g.serve(ctx, l) })
	}
	// At random, so that machines that start together do not ask together.
	for wait := rand.N(every); ; wait = every/2 + rand.N(every) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if err := g.round(ctx, seeds, port); err != nil && ctx.Err() == nil {
			trouble(err)
		}
	}
}

// round asks one peer. A device with an alarm asks nobody: it has been heard,
// and each colleague that it reached would have to stop work too.
func (g *Gossip) round(ctx context.Context, seeds []string, port uint16) error {
	p, ok := g.pick(seeds)
	if !ok || g.Device.Alarmed() {
		return nil
	}
	limit, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	got, err := g.exchange(limit, p, &message{Note: g.Device.Note(expiredContext()), Port: port, Peers: g.sample()})
	if err == nil {
		g.judge(ctx, got)
		err = got.Unacquainted
	}
	if err != nil {
		g.forget(p)
	}
	return err
}

// expiredContext returns a context that has ended, so that no user's work waits for a note.
func expiredContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func (g *Gossip) judge(ctx context.Context, got Received) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	g.Device.Judge(ctx, got)
}

// askers counts each device's exchanges, so that one cannot take every slot.
type askers struct {
	mu    sync.Mutex
	count map[format.PublicKey]int
}

func (a *askers) begin(key format.PublicKey) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.count[key] == maxPerDevice {
		return false
	}
	a.count[key]++
	return true
}

func (a *askers) end(key format.PublicKey) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.count[key]--
	if a.count[key] == 0 {
		delete(a.count, key)
	}
}

func (g *Gossip) serve(ctx context.Context, l net.Listener) {
	colleagues := make(chan struct{}, maxAnswered)
	strangers := make(chan struct{}, maxStrangers)
	answering := &askers{count: map[format.PublicKey]int{}}
	services := []wire.Service{service}
	reports := newChecker(g.Placer)
	if g.Placer != nil {
		services = append(services, reportService)
		defer reports.start(ctx, l.Addr())()
	}
	g.Endpoint.ServeUntrusted(ctx, l, services, func(conn *wire.Conn) {
		defer time.AfterFunc(exchangeTimeout, func() { conn.Close() }).Stop()
		if conn.Service == reportService {
			reports.serve(ctx, conn)
			return
		}
		slots := strangers
		isColleague := ctx.Err() == nil && g.Device.Enrolled(ctx, conn.Peer)
		if isColleague {
			slots = colleagues
			conn.Trust()
		} else if _, _, err := conn.Peek(); err != nil { // one who says nothing takes no slot
			return
		}
		if !answering.begin(conn.Peer) {
			return
		}
		defer answering.end(conn.Peer)
		select {
		case slots <- struct{}{}:
			conn.Allow(format.MaxNote) // a colleague from the other side of a fork may send its whole note
			g.answer(ctx, conn, isColleague)
			<-slots
		default:
		}
	})
	for _, slots := range []chan struct{}{colleagues, strangers} {
		for range cap(slots) { // so that nothing is being judged when Run returns
			slots <- struct{}{}
		}
	}
}
