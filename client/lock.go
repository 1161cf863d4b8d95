package client

import (
	"context"
	"math"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/task/locks"
)

// A Range is the bytes of a file from Start up to, and without, End.
type Range struct {
	Start, End uint64
	Exclusive  bool
}

// WholeFile returns the range of all bytes, however long a file grows.
func WholeFile(exclusive bool) Range { return Range{End: math.MaxUint64, Exclusive: exclusive} }

// A LockKind is one of two sets of locks, which never conflict with each other.
type LockKind uint8

const (
	RangeLock LockKind = iota // as with fcntl
	FileLock                  // as with flock
)

// A Lock is one owner's advisory locks on one file or directory. Two Locks conflict
// whether they are of one client or of two, and two holders at once means that the
// servers have forked them. A Lock is safe for concurrent use.
//
// The client renews it in the background. If that fails for two seconds, another
// owner can take it, and it is then lost for good. Save [Change.Under] it, so that
// nothing is written after that.
type Lock struct{ lock *locks.Lock }

// A LockHolder describes a lock that is in the way.
type LockHolder struct {
	Range
	Device string // as "user/device"
}

// NewLock returns a lock, which holds nothing yet, for the entry with an [Info.ID].
// The root's is 0. The path matters only when the lock goes from nothing to something.
func (c *Client) NewLock(path string, id uint64, kind LockKind) *Lock {
	return &Lock{locks.New(lockClient{c}, &c.lockCovers, path, format.Stamp(id), kind.holdKind())}
}

// NewKeptLock is [Client.NewLock] for an owner that may lock and unlock in quick succession. While nobody else locks the file, such calls
// then need no server. In return, the first other owner to ask waits for a few round trips, or two seconds if this client has died.
// A lock that is cut off within a second of such use can be lost to any other lock on its file.
func (c *Client) NewKeptLock(path string, id uint64, kind LockKind) *Lock {
	return &Lock{locks.NewKept(lockClient{c}, &c.lockCovers, path, format.Stamp(id), kind.holdKind())}
}

func (k LockKind) holdKind() format.HoldKind {
	if k == FileLock {
		return format.FileLock
	}
	return format.RangeLock
}

// SetPath says where the entry is after a rename.
func (l *Lock) SetPath(path string) { l.lock.SetPath(path) }

// Ranges returns what l holds, in order.
func (l *Lock) Ranges() (ranges []Range) {
	for _, r := range l.lock.Ranges() {
		ranges = append(ranges, Range(r))
	}
	return ranges
}

// Lost is closed once l is known to be gone for good: another owner has taken it, an
// alarm has been raised, or the client has been closed. A client that is cut off cannot
// know, so ask Held or Confirm before relying on l.
func (l *Lock) Lost() <-chan struct{} { return l.lock.Lost() }

// Held reports whether l holds something that no other owner can have been given.
func (l *Lock) Held() bool { return l.lock.Held() }

// Confirm returns nil once l is Held, or if it holds nothing. It waits for the servers
// only if a renewal is overdue.
func (l *Lock) Confirm(ctx context.Context) error { return l.lock.Confirm(ctx) }

// TryLock adds a range, in place of whatever l holds of it, or fails with ErrLocked
// and changes nothing. A shared range takes a reader, and an exclusive one a writer.
// Reads that begin afterwards see all that earlier holders saved.
func (l *Lock) TryLock(ctx context.Context, r Range) error {
	return l.lock.TryLock(ctx, format.Range(r))
}

// Lock is TryLock that waits for other owners until ctx ends. It detects no deadlock.
func (l *Lock) Lock(ctx context.Context, r Range) error { return l.lock.Lock(ctx, format.Range(r)) }

// Unlock gives up whatever l holds of a range. An update under l that is still on its way is applied before
// another owner gets any of that, or never. A downgrade does the same. If ctx ends, it goes on in the background.
func (l *Lock) Unlock(ctx context.Context, r Range) error { return l.lock.Unlock(ctx, format.Range(r)) }

// Test returns a lock that keeps l from having a range, or nil.
func (l *Lock) Test(ctx context.Context, r Range) (*LockHolder, error) {
	holder, err := l.lock.Test(ctx, format.Range(r))
	if holder == nil {
		return nil, err
	}
	return &LockHolder{Range(holder.Range), holder.Device}, err
}

func (l *Lock) use() (*device.Hold, func()) { return l.lock.Use() }

// A lockClient is a Client as package locks sees it.
type lockClient struct{ c *Client }

func (k lockClient) Device() locks.Device { return k.c.device }

func (k lockClient) TakeAt(ctx context.Context, path string, take func(format.Path) (changed bool, _ error)) (changed bool, err error) {
	err = k.c.fresh().askAt(ctx, path, func(_ *state.Policy, at place) (_ *state.Policy, err error) {
		if changed, err = take(at.tags); changed { // a lock is on the entry, whatever its tags become
			return nil, err
		}
		return k.c.device.KnownPolicy(), err
	})
	return changed, err
}

func (k lockClient) ReadLocks(ctx context.Context, path string, id format.Stamp, kind format.HoldKind) (*device.ReadResult, error) {
	query := format.Query{Kind: format.Locks, Lock: kind, Stamp: id}
	if k.c.keys.token != nil { // a job may ask only about its own directories
		at, err := k.c.locate(ctx, path)
		if err != nil {
			return nil, err
		}
		query.Path = at.tags
	}
	return k.c.device.Read(ctx, device.ReadRequest{Queries: []format.Query{query}})
}
