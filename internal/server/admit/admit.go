// Package admit keeps each user to a part of what a node has only so much of: connections, memory for requests and
// replies, work at once, and the last of the disks and of the tree's memory. Package fair shares out its time.
//
// A limit is for all of a user's devices, jobs and connections together, and one who reaches it holds up nobody else.
// All types are safe for concurrent use unless they say otherwise. While the disks have room, a request takes no mutex here.
package admit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/reach"
	"forkguard.dev/forkguard/internal/sys/heap"
)

const (
	userConns, deviceConns = 1024, 32
	// userJobConns is how many one user's jobs may have, beside those of her devices.
	userJobConns = format.MaxJobs

	// userInbound is for requests that are being read or worked on, and nodeInbound for those of all users but administrators.
	userInbound, nodeInbound = wire.MaxFrame, 4 * wire.MaxFrame
	// UserBuffered is for reads and saves that await their answers, and NodeBuffered for those
	// of all users. Each user has reservedBuffered whatever the others hold.
	UserBuffered, NodeBuffered, reservedBuffered = 64 << 20, 256 << 20, 64 << 10
	// userUnsent is for replies that have yet to be taken. One of up to freeUnsent always goes.
	userUnsent, freeUnsent = 48 << 20, 16 << 10
	// userLastingChecks is for updates whose checks outlast their sessions.
	userLastingChecks = UserBuffered / 2

	// These are at once.
	userReplies      = 4 // being built
	userArchiveCalls = 4 // being worked on or sent
	userFetches      = 32
	userBlockChecks  = 4
	userPrefetches   = 512
)

// A Table has all users of one node.
type Table struct {
	disks    func() (left uint64, isFull bool)
	inbound  *wire.MemoryBudget
	buffered atomic.Int64

	mu           sync.Mutex
	users        map[format.UserID]*User
	hasRationing atomic.Bool // some user has been charged since the disks became full
}

// NewTable takes a function which says whether the disks are down to their reserve, and how many bytes of that are left.
func NewTable(disks func() (left uint64, isFull bool)) *Table {
	inbound := wire.NewMemoryBudget(int64(heap.Buffer(nodeInbound, 2*wire.MaxRequest)))
	return &Table{disks: disks, inbound: inbound, users: map[format.UserID]*User{}}
}

// A User is what one has of the node.
type User struct {
	Replies, ArchiveCalls, Fetches, BlockChecks Permits
	// Findings spare those checks the blocks that they have just seen.
	Findings reach.RecentFindings

	id      format.UserID
	table   *Table
	inbound *wire.MemoryBudget

	buffered, reads, unsent atomic.Int64

	// The table's mutex guards the rest.
	conns         []*wire.Conn // the oldest first
	jobConns      int          // which are not among those
	lastingChecks int          // bytes
	reserveTaken  uint64       // since the disks became full
	allowedAt     time.Time    // when its allowance will have covered that
}

// User returns the same for each call with an id.
func (t *Table) User(id format.UserID) *User {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.users[id] == nil {
		t.users[id] = &User{
			id: id, table: t, inbound: wire.NewMemoryBudget(int64(heap.Buffer(userInbound, wire.MaxRequest))),
			Replies: make(Permits, userReplies), ArchiveCalls: make(Permits, userArchiveCalls),
			Fetches: make(Permits, userFetches), BlockChecks: make(Permits, userBlockChecks),
		}
	}
	return t.users[id]
}

// Conns returns those of all devices.
func (t *Table) Conns() (conns []*wire.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, u := range t.users {
		conns = append(conns, u.conns...)
	}
	return conns
}

// Connect adds a device's connection. If there are too many it closes the oldest, which is the likeliest to be dead.
func (u *User) Connect(conn *wire.Conn) (leave func()) {
	u.table.mu.Lock()
	defer u.table.mu.Unlock()
	oldest, sameDevice := 0, 0
	for i, c := range slices.Backward(u.conns) {
		if c.Peer == conn.Peer {
			oldest = i
			sameDevice++
		}
	}
	if sameDevice >= deviceConns || len(u.conns) >= userConns {
		u.conns[oldest].Close()
		u.conns = slices.Delete(u.conns, oldest, oldest+1)
	}
	u.conns = append(u.conns, conn)
	return u.table.locked(func() { u.conns = slices.DeleteFunc(u.conns, func(c *wire.Conn) bool { return c == conn }) })
}

// ConnectJob counts a job's connection, or returns nil if there are too many.
func (u *User) ConnectJob() (leave func()) {
	u.table.mu.Lock()
	defer u.table.mu.Unlock()
	if u.jobConns >= userJobConns {
		return nil
	}
	u.jobConns++
	return u.table.locked(func() { u.jobConns-- })
}

// BeginLastingCheck counts an update whose blocks are checked beyond the end of its session, or returns nil if there is no room.
func (u *User) BeginLastingCheck(size int) (end func()) {
	u.table.mu.Lock()
	defer u.table.mu.Unlock()
	if u.lastingChecks > 0 && u.lastingChecks+size > userLastingChecks {
		return nil
	}
	u.lastingChecks += size
	return u.table.locked(func() { u.lastingChecks -= size })
}

func (t *Table) locked(do func()) func() {
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		do()
	}
}

// Inbound returns the budget for requests that are arriving. Only an administrator's own devices do not share the node's.
func (u *User) Inbound(isAdmin bool) *wire.MemoryBudget {
	if isAdmin {
		return u.inbound
	}
	return u.inbound.Within(u.table.inbound)
}

// HasRoom reports whether the user may hold size bytes more. Two who ask at the same moment may both be told so.
func (u *User) HasRoom(size int) bool {
	held := int(u.buffered.Load()) + size
	if held <= reservedBuffered {
		return true
	}
	return held <= heap.Buffer(UserBuffered, wire.MaxFrame) && u.table.Buffered()+size <= heap.Buffer(NodeBuffered, 2*wire.MaxFrame)
}

// HasRoomToAmend is for an administrator, who must be able to revoke whoever took the rest of the node.
func (u *User) HasRoomToAmend() bool { return u.buffered.Load() <= UserBuffered }

// Hold counts bytes and reads that now await answers, or with a minus no longer do.
func (u *User) Hold(bytes, reads int) {
	u.buffered.Add(int64(bytes))
	u.table.buffered.Add(int64(bytes))
	u.reads.Add(int64(reads))
}

// Buffered returns the bytes that all users hold.
func (t *Table) Buffered() int { return int(t.buffered.Load()) }

// MayPrefetch reports whether the user has few enough reads for their blocks to be fetched ahead.
func (u *User) MayPrefetch() bool { return u.reads.Load() <= userPrefetches }

// ReserveUnsent reports whether a frame of about size bytes may be sent, given what is on its way
// to the user. If so, the caller must call Sent afterwards.
func (u *User) ReserveUnsent(size int) bool {
	if size <= freeUnsent || u.unsent.Add(int64(size)) <= userUnsent {
		return true
	}
	u.Sent(size)
	return false
}

// Sent undoes ReserveUnsent.
func (u *User) Sent(size int) {
	if size > freeUnsent {
		u.unsent.Add(-int64(size))
	}
}

// FitsUnsent reports whether ReserveUnsent would now find room for a large frame.
func (u *User) FitsUnsent(size int) bool { return u.unsent.Load()+int64(size) <= userUnsent }

// Permits bound how many of something happen at once.
type Permits chan struct{}

// Try takes one if that needs no wait.
func (p Permits) Try() bool {
	select {
	case p <- struct{}{}:
		return true
	default:
		return false
	}
}

// Acquire waits for one.
func (p Permits) Acquire(ctx context.Context) error {
	select {
	case p <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Release gives one back.
func (p Permits) Release() { <-p }
