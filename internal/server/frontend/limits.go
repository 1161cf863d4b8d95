package frontend

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// These limit what one user can take of a node, over all of the user's devices
// and connections. A user who reaches one holds up nobody else.
const (
	userConns, deviceConns = 1024, 32
	// userInboundBytes is for requests that are being read or worked on, and nodeArrivals
	// for those of all users but administrators.
	userInboundBytes, nodeInboundBytes = wire.MaxFrame, 4 * wire.MaxFrame
	// userBuffered is for reads and saves that await their answers, and nodeHeld for those
	// of all users. Each user has reservedHeld whatever the others hold.
	userBuffered, nodeBuffered, reservedBuffered = 64 << 20, 256 << 20, 64 << 10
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
)

// userLimits is what one user has of the node.
type userLimits struct {
	inbound                                *wire.MemoryBudget
	replies, archive, fetches, blockChecks permits
	replyBuilt                             func() // gives back a slot of replies
	unsent                                 atomic.Int64

	// The rest is guarded by the front's mutex.
	conns         []*wire.Conn // the oldest first
	jobConns      int          // which are not among those
	bufferedBytes int
	reads         int
	// lastingChecks is the memory of the updates whose checks do not end with their sessions.
	lastingChecks int
	// allowedAt is when its allowance will have covered what it took of the disks' reserve: see reserve.go.
	allowedAt time.Time
}

// permits bound how many of something happen at once.
type permits chan struct{}

func (s permits) try() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s permits) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s permits) release() { <-s }

// limitsOf returns a user's share. The front's mutex is held.
func (f *Frontend) limitsOf(user format.UserID) *userLimits {
	if f.userLimits[user] == nil {
		s := &userLimits{
			inbound: wire.NewMemoryBudget(int64(heap.Buffer(userInboundBytes, wire.MaxRequest))),
			replies: make(permits, userReplies), archive: make(permits, userArchiveCalls),
			fetches: make(permits, userFetches), blockChecks: make(permits, userBlockChecks),
		}
		s.replyBuilt = s.replies.release
		f.userLimits[user] = s
	}
	return f.userLimits[user]
}

// Caller is the connection of an enrolled device, or of a job.
type Caller struct {
	Device format.DeviceID
	User   format.UserID

	front       *Frontend
	conn        *wire.Conn
	limits      *userLimits
	inbound     *wire.MemoryBudget
	stopClosing func() bool

	job *format.Job
	// The front's mutex guards these, which only a job has.
	session   *session
	dismissal wire.Refusal // why its token has ended
}

// Admit checks that a connection is an enrolled device's or a job's, and trusts it. Until Leave
// is called, it is closed if the device is revoked, if the front is closed, or to make room for newer ones.
func (f *Frontend) Admit(conn *wire.Conn) (*Caller, error) {
	if len(conn.Credential) > 0 {
		return f.admitJob(conn)
	}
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
	g := &Caller{Device: device, User: user, front: f, conn: conn, limits: f.limitsOf(user)}
	g.inbound = g.limits.inbound
	if !policy.Users[user].Admin {
		g.inbound = g.inbound.Within(f.inbound)
	}
	g.limits.connect(conn)
	g.trust()
	return g, nil
}

func (g *Caller) trust() {
	g.stopClosing = context.AfterFunc(g.front.ctx, func() { g.conn.Close() }) // the next front would not know of it
	g.conn.Trust()
	g.conn.LimitStalls(stallLimit)
}

// Leave ends the guest's stay.
func (g *Caller) Leave() {
	g.stopClosing()
	g.front.mu.Lock()
	defer g.front.mu.Unlock()
	if g.job != nil {
		g.limits.jobConns--
		delete(g.front.jobs.callers, g)
		return
	}
	g.limits.conns = slices.DeleteFunc(g.limits.conns, func(c *wire.Conn) bool { return c == g.conn })
}

// connect adds a connection. If there are too many it closes the oldest, which is
// the likeliest to be dead.
func (s *userLimits) connect(conn *wire.Conn) {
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
func (f *Frontend) closeRevoked() {
	for _, s := range f.userLimits {
		for _, conn := range s.conns {
			if _, enrolled := f.tip.State.Policy.Enrolled(conn.Peer); enrolled {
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
	held := s.limits.bufferedBytes + size
	userHasRoom := held <= heap.Buffer(userBuffered, wire.MaxFrame)
	nodeHasRoom := s.frontend.bufferedBytes+size <= heap.Buffer(nodeBuffered, 2*wire.MaxFrame)
	return held <= reservedBuffered || userHasRoom && nodeHasRoom
}

// hasRoomFor is hasRoom for a save. There is always room for a seal, without which
// a device cannot even read, and for an administrator to revoke whoever took the rest.
func (s *session) hasRoomFor(v *save) bool {
	switch op := v.entry.Structure.Op; {
	case v.entry.Structure.IsLight():
		return true
	case op == format.OpAmend && s.frontend.tip.State.Policy.Users[s.user].Admin:
		return s.limits.bufferedBytes <= userBuffered
	}
	return s.hasRoom(v.size)
}

// account counts bytes and reads that the session now holds, or with a minus has let
// go. The front's mutex is held.
func (s *session) account(bytes, reads int) {
	s.bufferedBytes += bytes
	s.limits.bufferedBytes += bytes
	s.frontend.bufferedBytes += bytes
	s.openReads += reads
	s.limits.reads += reads
}

// reserveUnsent reports whether a frame of about size bytes may be sent, given what is on its way
// to the user. If so, the caller must call sent afterwards.
func (s *userLimits) reserveUnsent(size int) bool {
	if size <= freeUnsent || s.unsent.Add(int64(size)) <= userUnsent {
		return true
	}
	s.sent(size)
	return false
}

func (s *userLimits) sent(size int) {
	if size > freeUnsent {
		s.unsent.Add(-int64(size))
	}
}

// awaitUnsent waits until such a frame would fit, and tells the client meanwhile that the node lives.
func (s *session) awaitUnsent(size int) error {
	for s.limits.unsent.Load()+int64(size) > userUnsent {
		if err := s.conn.Send(wire.KindHeartbeat, wire.Nothing); err != nil {
			return err
		}
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-time.After(heartbeatEvery):
		}
	}
	return nil
}
