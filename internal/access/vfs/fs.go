//go:build linux

// Package vfs is a POSIX file system on a Forkguard client. It answers the requests of a [Kernel], and knows no protocol for them.
//
// By default every system call that takes a path makes a fresh, verified read
// for each name on that path, which the client answers from its cache if it has a lease.
// close and fsync return once the file is saved. The kernel remembers no names.
// A file or a directory is its ID, and follows other machines' renames (follow.go).
// An open file keeps the version that it opened (fresh.go). Only an append (append.go),
// a lock (lock.go) or a save by this mount (sibling.go) moves it to a newer one.
//
// A file's contents keep three invariants:
//
//   - Bytes that no program here wrote never replace another machine's append or locked write,
//     and a change of size alone carries no bytes at all (package conflict).
//   - Every loss marks the handles that wrote (writers.go). Until they have heard of it, nothing
//     saves the rest of their writes, and the file gets no new name (publish.go).
//   - A read returns only bytes that the file has or had at that offset (unsettled.go, shrink.go).
//
// Where it differs from a local file system (docs/mount.md has the details):
//
//   - There is no O_TMPFILE, ACL or hole punching (EOPNOTSUPP),
//     and no RENAME_EXCHANGE (EINVAL).
//   - Locks on directories hold only among the programs on one mount.
//   - Reading does not change atime, and the root's attributes are not saved.
package vfs

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/holders"
	"forkguard.dev/forkguard/internal/access/vfs/source"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
	"forkguard.dev/forkguard/internal/access/writeback"
)

// Options are the ways to mount. The zero value gives close-to-open.
type Options struct {
	// Stale lets reads come from a verified head that is at most this old.
	// That spares them a round trip where no lease serves. With Writeback too, untarring 4,323 entries took 7.8 s
	// instead of 46.8, before leases and sealing first; its own share of that was not measured. It is off because
	// others' changes show late, and some opens are refused for what the old view shows. Turn it on for builds
	// that need not see others' newest files. See journal/saving-from-the-mount.md and
	// journal/bugs/a-stale-view-hid-a-file-from-a-writer.md.
	Stale time.Duration
	// Writeback lets calls return before they are saved, where the mount holds an
	// exclusive lease. They are saved in order, and fsync waits for all of them.
	// A clone of 2,750 files then waited for servers a few hundred times instead of 5,800 (before sealing first
	// was the default; docs/mount.md has times). It is off because close no longer means saved: what a kill
	// interrupts waits in TempDir, and what another machine overtakes stays there. Turn it on for work that can be done again,
	// such as builds, and where somebody watches. See journal/measuring-the-mount.md and
	// journal/bugs/writeback-mishandled-what-it-could-not-save.md.
	Writeback bool
	// At, if set, is a tree of the past to show instead, read-only.
	At *client.View
	// AllowOther lets the machine's other users in, as far as modes allow.
	// It is off because they then read and write with this device's keys, private directories included, and each
	// directory on a path costs a read. Turn it on if several accounts must share one mount and the modes protect
	// what they must not see. No gain was measured. See journal/a-plain-mount.md.
	AllowOther bool
	// TempDir holds large files while they are written, and keeps deferred changes
	// that could not be saved.
	TempDir string
	Logger  *slog.Logger
}

// shared is what all parts of a file system have in common.
//
// Locks are taken in this order: a node's, its family's, the gate, the snapshot's, mu, a node's mu, the queue's. Only the
// first three are held while waiting for servers, and they can be given up on. mutex.go says when a node's mu can stand in for mu.
type shared struct {
	Options
	client  *client.Client
	life    context.Context // ends when the file system does
	owner   Caller          // who mounted
	conn    Kernel
	scratch *scratch
	mu      spinningRWMutex
}

// An FS answers a kernel's requests. Each of its parts uses only those that come before it.
type FS struct {
	*shared
	table    *nodeTable
	locks    *lockTable
	reader   *reader
	pages    *pageCache
	updater  *updater
	versions *versions
	saver    *saver
	locker   *locker
	editor   *editor
	names    *namespace

	space    spaceCache
	stop     func()
	callsMu  sync.Mutex         // guards the rest
	calls    map[*call]struct{} // under way, and not watched yet
	watching bool
}

// Start returns c's file system. Call [writeback.SaveDeferred] first, and [FS.Close] at the end.
func Start(c *client.Client, k Kernel, o Options) (*FS, error) {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.At != nil {
		o.Stale = source.MaxAge
		o.Writeback = false // It saves nothing, and its client may have another mount's queue.
	}
	life, end := context.WithCancel(context.Background())
	f := newFS(life, c, k, o)
	f.stop = end
	if o.TempDir != "" {
		f.inherit()
	}
	if o.Writeback {
		if err := f.updater.openQueue(); err != nil {
			end()
			return nil, err
		}
		awaitQueue := f.reader.queue.Start(life)
		f.stop = func() {
			end()
			awaitQueue()
			f.reader.queue.Close()
		}
	}
	if o.lendsNames() {
		context.AfterFunc(life, c.OnLeaseEnd(func(*client.Lease, bool) { f.names.outwaitNames() }))
	}
	go f.names.prune()
	return f, nil
}

func newFS(life context.Context, c *client.Client, k Kernel, o Options) *FS {
	s := &shared{
		Options: o, client: c, life: life, conn: k, owner: Caller{UID: uint32(os.Getuid()), GID: uint32(os.Getgid())},
		scratch: &scratch{home: o.TempDir, makeRoom: c.MakeRoom},
	}
	nt := newNodeTable(s)
	lt := &lockTable{shared: s, table: nt, locks: map[lockKey]*fileLock{}, lockReleased: make(chan struct{}), earlier: new(holders.Earlier)}
	rd := &reader{shared: s, table: nt, gate: semaphore.NewWeighted(wholeGate), prefetches: semaphore.NewWeighted(maxPrefetches)}
	if o.Stale > 0 {
		rd.snapshot = source.NewSnapshot(c, o.At, o.Stale)
	}
	pc := &pageCache{s, nt, lt, rd}
	up := &updater{
		shared: s, table: nt, locks: lt, reader: rd, losses: writeback.NewLosses(writeback.NewKeeper(c, o.TempDir)),
		group: &group{client: c, life: lt.fenced(life), flying: make(chan struct{}, maxFlying)},
	}
	vs := &versions{s, nt, lt, rd, pc, up}
	sv := &saver{s, nt, lt, rd, pc, up, vs, turns.Longest}
	return &FS{
		shared: s, table: nt, locks: lt, reader: rd, pages: pc, updater: up, versions: vs, saver: sv,
		locker: &locker{s, nt, lt, rd, pc, vs, sv},
		editor: &editor{s, nt, lt, rd, pc, up, vs, sv, &watcher{shared: s, saver: sv, files: map[*node]*watch{}}, semaphore.NewWeighted(maxStreams)},
		names: &namespace{
			shared: s, table: nt, reader: rd, pages: pc, updater: up, versions: vs, saver: sv,
			covers: new(coverList), listings: map[uint64]*listing{},
		},
		calls: map[*call]struct{}{},
	}
}

// inherit takes over what the home's earlier mounts have left for programs to hear.
func (f *FS) inherit() {
	f.locks.earlier = holders.Load(f.TempDir)
	if f.At != nil {
		return
	}
	f.updater.losses = f.versions.keeper().LoadLosses()
	f.names.covers = loadCovers(f.TempDir)
	if err := f.locks.earlier.Check(); err != nil {
		f.Logger.Warn("a lock has ended with its mount", "error", err)
	}
}

// Drain waits until the changes that have been deferred so far are saved, or
// kept in the home. It fails only if ctx ends, or the home is full.
func (f *FS) Drain(ctx context.Context) error { return f.reader.queue.Drain(ctx) }

// CheckEarlier is Drain that also fails if a deferred change was not saved, until an fsync has
// reported that. It comes before a removal or a rename that does not go through the file system.
func (f *FS) CheckEarlier(ctx context.Context) error {
	if f.At != nil {
		return writeback.Unreported(f.client, f.TempDir)
	}
	return f.updater.checkEarlier(ctx)
}

// WatchCovers keeps the home's list of what is mounted on the file system up to date, until stop returns.
func (f *FS) WatchCovers() (stop func()) { return f.names.watchCovers() }

// StopDeferring has all later changes saved before they return.
func (f *FS) StopDeferring() { f.reader.queue.StopDeferring() }

// Close saves what was written but not saved yet. It reports if that failed, or was not done when ctx ended.
func (f *FS) Close(ctx context.Context) error {
	err := errors.Join(f.saver.endWriting(ctx), f.saver.saveAll(ctx))
	_ = f.reader.queue.DrainPatiently(ctx) // What is left stays in the log, and is reported next.
	f.stop()
	return errors.Join(err, f.reader.queue.Untold())
}
