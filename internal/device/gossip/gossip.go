// Package gossip lets devices swap notes with each other, so that a fork is
// found without anyone remembering to look. No server takes part, or can forge
// or read an exchange: each end proves an enrolled device's key.
package gossip

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// On a connection for this service each side sends one message.
const service wire.Service = "forkguard1/notes"

const (
	maxAnswered  = 16 // exchanges at once
	maxPerDevice = 3
	// exchangeTimeout is how long an exchange may take, and then the judging of its note.
	exchangeTimeout = 5 * time.Second
	// sealWait is how long a device waits to seal, when asked for a sealed note.
	sealWait = time.Second
)

type message struct {
	Note   string // empty if the asker is not known to be enrolled
	Sealed bool   // the asker wants a verdict, so a sealed note if it can be had
	Port   uint16 // at which the sender listens, or 0
	Peers  []peer
}

func (m *message) Code(c *codec.Coder) {
	c.String(&m.Note, format.MaxNote)
	c.Bool(&m.Sealed)
	codec.Uint(c, &m.Port)
	codec.List(c, &m.Peers, maxSharedPeers)
}

// A Device is the one that gossips.
type Device interface {
	// Note returns its note, sealed if that can be done before ctx ends.
	Note(ctx context.Context) string
	// BriefNote is Note without the part that only a colleague with another policy needs.
	BriefNote(ctx context.Context) string
	// NeedsLineage reports whether a note's author is such a colleague.
	NeedsLineage(note string) bool
	// Enrolled reports whether a key is a colleague's.
	Enrolled(ctx context.Context, key format.PublicKey) bool
	// Enrolment returns what shows that it is enrolled, to a colleague who has not heard of it.
	Enrolment() []format.Amendment
	// Introduces reports whether amendments show the enrolment of a key that it has not heard of.
	Introduces(key format.PublicKey, enrolment []format.Amendment) bool
	// HeadNote returns a note that says no more than its head.
	HeadNote() string
	// MayAppeal reports whether a key is that of a device which it has revoked, or which such a device has enrolled.
	MayAppeal(key format.PublicKey, enrolment []format.Amendment) bool
	// ShowsOtherPolicy reports whether nodes have signed a head of a note under a policy that it has not had.
	ShowsOtherPolicy(note string) bool
	// HearAppeal reports whether the note of a device that it has revoked, or that such a device has
	// enrolled, shows that one to be on another history, and whether it proves a fork.
	HearAppeal(from format.PublicKey, enrolment []format.Amendment, note string) (elsewhere, forked bool)
	// Judge is given each note that comes by itself, and who sent it.
	Judge(ctx context.Context, from format.PublicKey, note string)
	// Alarmed reports whether it has stopped work.
	Alarmed() bool
}

// A Gossip is one device's part.
type Gossip struct {
	Device   Device
	Endpoint *wire.Endpoint
	Self     format.PublicKey
	// Instance tells the running device from a copy of its home, which has the same key.
	Instance [16]byte

	addressBook
}

// Ask swaps notes with the device at addr, in one round trip after the
// handshake. It returns that device's key and note, for the caller to judge.
func (g *Gossip) Ask(ctx context.Context, addr, note string) (format.PublicKey, string, error) {
	return g.ask(ctx, peer{Addr: addr}, &message{Note: note, Sealed: true})
}

// ask begins again with an introduction if either end does not know the other, and then with an appeal.
func (g *Gossip) ask(ctx context.Context, p peer, out *message) (key format.PublicKey, note string, err error) {
	key, note, err = g.swap(ctx, p, service, out)
	if errors.As(err, new(*unacquainted)) {
		key, note, err = g.swap(ctx, p, introducing, out)
	}
	if errors.As(err, new(*unacquainted)) && g.introduction().isLong() {
		key, note, err = g.swap(ctx, p, introducingAtLength, out)
	}
	if errors.As(err, new(*unacquainted)) {
		if key, note, ok := g.appeal(ctx, p); ok {
			return key, note, nil
		}
	}
	return key, note, err
}

func (g *Gossip) swap(ctx context.Context, p peer, s wire.Service, out *message) (key format.PublicKey, note string, err error) {
	conn, err := g.Endpoint.DialAny(ctx, p.Addr, s)
	if err != nil {
		return key, "", fmt.Errorf("no device answers at %s: %w", p.Addr, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if s != service {
		err = g.introduce(ctx, conn, s, p.Addr)
	} else if conn.Peer == g.Self || !g.Device.Enrolled(ctx, conn.Peer) {
		err = notAColleague(p.Addr)
	}
	if err != nil {
		return key, "", err
	}
	var in message
	if err := errors.Join(conn.Send(0, out), receive(conn, &in)); err != nil {
		return key, "", fmt.Errorf("the device at %s sent no note: %w", p.Addr, err)
	}
	if in.Note == "" {
		return key, "", turnedAway(p.Addr)
	}
	g.learn(g.Self, append(in.Peers, peer{conn.Peer, p.Addr}))
	return conn.Peer, in.Note, nil
}

func receive(conn *wire.Conn, m codec.Value) error {
	_, body, err := conn.Recv()
	if err != nil {
		return err
	}
	return codec.Decode(body, m)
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
	from, note, err := g.ask(limit, p, &message{Note: g.Device.BriefNote(expiredContext()), Port: port, Peers: g.sample()})
	if err != nil {
		g.forget(p)
		return err
	}
	if g.Device.NeedsLineage(note) {
		again, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		_, _, err = g.ask(again, p, &message{Note: g.Device.Note(expiredContext())})
	}
	g.judge(ctx, from, note)
	return err
}

// expiredContext returns a context that has ended, so that no user's work waits for a note.
func expiredContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func (g *Gossip) judge(ctx context.Context, from format.PublicKey, note string) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	g.Device.Judge(ctx, from, note)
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
	slots := make(chan struct{}, maxAnswered)
	longSlots := make(chan struct{}, maxLongIntroductions)
	answering := &askers{count: map[format.PublicKey]int{}}
	g.Endpoint.ServeUntrusted(ctx, l, []wire.Service{service, introducing, introducingAtLength, appealing}, func(conn *wire.Conn) {
		defer time.AfterFunc(exchangeTimeout, func() { conn.Close() }).Stop()
		if conn.Service == appealing && !g.Device.Enrolled(ctx, conn.Peer) {
			g.hearAppeal(ctx, conn, longSlots)
			return
		}
		if !g.admit(ctx, conn, longSlots) {
			conn.Drain(sealWait)
			return
		}
		if !answering.begin(conn.Peer) {
			return
		}
		defer answering.end(conn.Peer)
		select {
		case slots <- struct{}{}:
			if conn.Service == appealing {
				g.makeAppeal(ctx, conn)
			} else {
				g.answer(ctx, conn)
			}
			<-slots
		default:
		}
	})
	for range maxAnswered { // so that nothing is being judged when Run returns
		slots <- struct{}{}
	}
	for range maxLongIntroductions {
		longSlots <- struct{}{}
	}
}

// admit reports whether a caller is a colleague, and tells it if not.
func (g *Gossip) admit(ctx context.Context, conn *wire.Conn, longSlots chan struct{}) bool {
	if conn.Service == introducingAtLength {
		select {
		case longSlots <- struct{}{}:
			defer func() { <-longSlots }()
			conn.Allow(maxLongIntroduction)
		default:
		}
	}
	if conn.Service == introducing || conn.Service == introducingAtLength {
		return g.beIntroduced(ctx, conn)
	}
	if ctx.Err() != nil || !g.Device.Enrolled(ctx, conn.Peer) {
		conn.Send(0, new(message))
		return false
	}
	conn.Trust()
	return true
}

func (g *Gossip) answer(ctx context.Context, conn *wire.Conn) {
	var in message
	if receive(conn, &in) != nil {
		return
	}
	sealing := expiredContext()
	if in.Sealed {
		var cancel context.CancelFunc
		sealing, cancel = context.WithTimeout(ctx, sealWait)
		defer cancel()
	}
	conn.Send(0, &message{Note: g.noteFor(sealing, in.Note), Peers: g.sample()})
	if host, _, err := net.SplitHostPort(conn.RemoteAddr().String()); err == nil && in.Port != 0 {
		in.Peers = append(in.Peers, peer{conn.Peer, net.JoinHostPort(host, strconv.Itoa(int(in.Port)))})
	}
	g.learn(g.Self, in.Peers)
	g.judge(ctx, conn.Peer, in.Note)
}

// noteFor returns as much of the device's note as the author of another needs.
func (g *Gossip) noteFor(ctx context.Context, theirs string) string {
	if g.Device.NeedsLineage(theirs) {
		return g.Device.Note(ctx)
	}
	return g.Device.BriefNote(ctx)
}
