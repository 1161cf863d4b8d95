package front

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/wire"
)

// These limit what one user can take of a node, over all of the user's devices
// and connections. A user who reaches one holds up nobody else.
const (
	userConns, deviceConns = 1024, 32
	// userArrivals is for requests that are being read or worked on, and nodeArrivals
	// for those of all users but administrators.
	userArrivals, nodeArrivals = wire.MaxFrame, 4 * wire.MaxFrame
	// userHeld is for reads and saves that await their answers, and nodeHeld for those
	// of all users. Each user has reservedHeld whatever the others hold.
	userHeld, nodeHeld, reservedHeld = 64 << 20, 256 << 20, 64 << 10
	// userUnsent is for replies that have yet to be taken. One of up to freeUnsent always goes.
	userUnsent, freeUnsent = 48 << 20, 16 << 10

	// These are at once.
	userReplies      = 4 // being built
	userArchiveCalls = 4 // being worked on or sent
	userFetches      = 32
	userBlockChecks  = 4
	userPrefetches   = 512

	// A connection is closed if its peer takes nothing for about this long.
	stallLimit = 30 * time.Second

	// A user's heavy updates get one part in applyShare of the node's time. They
	// wait while the user is more than applyBurst ahead of that.
	applyShare   = 3
	applyBurst   = time.Second
	maxApplyDebt = 3 * time.Second
)

// A share is what one user has of the node.
type share struct {
	arrivals                               *wire.Budget
	replies, archive, fetches, blockChecks slots
	replyBuilt                             func() // gives back a slot of replies
	unsent                                 atomic.Int64

	// The rest is guarded by the front's mutex.
	conns []*wire.Conn // the oldest first
	held  int
	reads int
	// lastingChecks is the memory of the updates whose checks do not end with their sessions.
	lastingChecks int
	paidAt        time.Time // when its heavy updates will have been within its part of the time
	// refilledAt is when its bucket for the history will be full again: see ration.go.
	refilledAt time.Time
	// sealsPaidAt is the same for the seals that each of its devices gets beyond that.
	sealsPaidAt map[format.DeviceID]time.Time
	// allowedAt is when its allowance will have covered what it took of the disks' reserve: see reserve.go.
	allowedAt time.Time
}

// slots bound how many of something happen at once.
type slots chan struct{}

func (s slots) try() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s slots) take(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slots) give() { <-s }

// shareOf returns a user's share. The front's mutex is held.
func (f *Front) shareOf(user format.UserID) *share {
	if f.shares[user] == nil {
		s := &share{
			arrivals: wire.NewBudget(userArrivals),
			replies:  make(slots, userReplies), archive: make(slots, userArchiveCalls),
			fetches: make(slots, userFetches), blockChecks: make(slots, userBlockChecks),
		}
		s.replyBuilt = s.replies.give
		f.shares[user] = s
	}
	return f.shares[user]
}

// A Guest is an enrolled device's connection.
type Guest struct {
	Device format.DeviceID
	User   format.UserID

	front       *Front
	conn        *wire.Conn
	share       *share
	arrivals    *wire.Budget
	stopClosing func() bool
}

// Admit checks that a connection is an enrolled device's, and trusts it. Until Leave
// is called, it is closed if the device is revoked, if the front is closed, or to make room for newer ones.
func (f *Front) Admit(conn *wire.Conn) (*Guest, error) {
	device, err := f.Enrolled(conn.Peer)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Closed() {
		return nil, errNotReady
	}
	policy := f.tip.State.Policy
	if policy.Device(device) == nil {
		return nil, wire.ErrNotEnrolled
	}
	user := policy.Devices[device].User
	g := &Guest{Device: device, User: user, front: f, conn: conn, share: f.shareOf(user)}
	g.arrivals = g.share.arrivals
	if !policy.Users[user].Admin {
		g.arrivals = g.arrivals.Within(f.arrivals)
	}
	g.share.connect(conn)
	g.stopClosing = context.AfterFunc(f.ctx, func() { conn.Close() }) // the next front would not know of it
	conn.Trust()
	conn.LimitStalls(stallLimit)
	return g, nil
}

// Leave ends the guest's stay.
func (g *Guest) Leave() {
	g.stopClosing()
	g.front.mu.Lock()
	defer g.front.mu.Unlock()
	g.share.conns = slices.DeleteFunc(g.share.conns, func(c *wire.Conn) bool { return c == g.conn })
}

// connect adds a connection. If there are too many it closes the oldest, which is
// the likeliest to be dead.
func (s *share) connect(conn *wire.Conn) {
	oldest, sameDevice := 0, 0
	for i, c := range slices.Backward(s.conns) {
		if c.Peer == conn.Peer {
			oldest = i
			sameDevice++
		}
	}
	if sameDevice >= deviceConns || len(s.conns) >= userConns {
		s.conns[oldest].Close()
		s.conns = slices.Delete(s.conns, oldest, oldest+1)
	}
	s.conns = append(s.conns, conn)
}

// closeRevoked ends the connections of revoked devices. Sessions are told why first.
func (f *Front) closeRevoked() {
	for _, s := range f.shares {
		for _, conn := range s.conns {
			if _, enrolled := f.devices[conn.Peer]; enrolled {
				continue
			}
			time.AfterFunc(lingerOf(conn), func() { conn.Close() })
		}
	}
}

// lingerOf returns how long a revoked device's connection stays open, to be refused in words.
func lingerOf(conn *wire.Conn) time.Duration {
	if slices.Contains(Services, conn.Service) {
		return lingerFor
	}
	return 0
}

// hasRoom reports whether the session may hold size bytes more. The front's mutex is held.
func (s *session) hasRoom(size int) bool {
	held := s.share.held + size
	return held <= reservedHeld || held <= userHeld && s.front.heldBytes+size <= nodeHeld
}

// hasRoomFor is hasRoom for a save. There is always room for a seal, without which
// a device cannot even read, and for an administrator to revoke whoever took the rest.
func (s *session) hasRoomFor(v *save) bool {
	switch op := v.entry.Structure.Op; {
	case v.entry.Structure.IsLight():
		return true
	case op == format.OpAmend && s.front.tip.State.Policy.Users[s.user].Admin:
		return s.share.held <= userHeld
	}
	return s.hasRoom(v.size)
}

// hold counts bytes and reads that the session now holds, or with a minus has let
// go. The front's mutex is held.
func (s *session) hold(bytes, reads int) {
	s.held += bytes
	s.share.held += bytes
	s.front.heldBytes += bytes
	s.open += reads
	s.share.reads += reads
}

var errUnread = errors.New("the user's devices have too many replies to take")

// send is conn.Send for a frame of about size bytes. It fails, and does not wait,
// if too much is on its way to the user.
func (s *session) send(kind wire.Kind, v codec.Value, size int) error {
	if size > freeUnsent {
		unsent := s.share.unsent.Add(int64(size))
		defer s.share.unsent.Add(-int64(size))
		if unsent > userUnsent {
			return errUnread
		}
	}
	return s.conn.Send(kind, v)
}

// chargeTime notes how long users' heavy updates have kept the node busy. The
// front's mutex is held.
func (f *Front) chargeTime(took map[format.UserID]time.Duration, now time.Time) {
	for user, d := range took {
		f.shareOf(user).charge(d, now)
	}
}

func (s *share) charge(took time.Duration, now time.Time) {
	debt := max(s.paidAt.Sub(now), 0) + applyShare*took
	s.paidAt = now.Add(min(debt, maxApplyDebt))
}

// mustWait reports whether the session's updates must wait, because its user has had
// its part of the time or of the history. The front's mutex is held.
func (s *session) mustWait() bool {
	now := time.Now()
	return s.front.overRation(s.share, s.burst(now), now) || s.share.paidAt.Sub(now) > applyBurst
}
