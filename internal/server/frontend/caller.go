package frontend

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/admit"
)

// A connection is closed if its peer takes nothing for about this long.
const stallLimit = 30 * time.Second

// Caller is the connection of an enrolled device, or of a job.
type Caller struct {
	Device format.DeviceID
	User   format.UserID

	front       *Frontend
	conn        *wire.Conn
	limits      *admit.User
	inbound     *wire.MemoryBudget
	stopClosing func() bool
	disconnect  func()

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
	g := &Caller{Device: device, User: user, front: f, conn: conn, limits: f.limits.User(user)}
	g.inbound = g.limits.Inbound(policy.Users[user].Admin)
	g.disconnect = g.limits.Connect(conn)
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
	g.disconnect()
	if g.job != nil {
		g.front.mu.Lock()
		defer g.front.mu.Unlock()
		delete(g.front.jobs.callers, g)
	}
}

// closeRevoked ends the connections of revoked devices. Sessions are told why first.
func (f *Frontend) closeRevoked() {
	for _, conn := range f.limits.Conns() {
		if _, enrolled := f.tip.State.Policy.Enrolled(conn.Peer); !enrolled {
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
