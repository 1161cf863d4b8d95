//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/source"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

const (
	// maxNodes is how many inodes the kernel may hold before it is asked to
	// drop some. It would keep millions.
	maxNodes = 100_000
	// briefWait bounds the wait of a call that can do without the servers' answer.
	briefWait = time.Second
)

// A node is an inode that the kernel knows: a directory, or a file together with what this mount has
// written to it. It stands for the entry with its ID, wherever that is: see follow.go.
type node struct {
	id uint64
	// lock is held to use draft's bytes, and to change or move the entry.
	lock mutex
	// These are guarded by lock.
	synchronous bool         // the save under way is for a write with O_SYNC, and may not be deferred
	inDoubt     error        // why nobody can tell whether the draft was saved, so that it must not be again
	splitsCall  bool         // the save under way may fall between two parts of an append
	endLock     *client.Lock // is held until that append is saved whole: see parts.go

	// The rest is guarded by fileSystem.mu.
	place
	family        *family     // nil for a directory
	number        uint64      // the inode number that it has shown since it was saved, or 0
	chosen        uint64      // its key in byChosen, or 0
	rightsChanged bool        // another machine has changed its owner or mode: see noteRights
	info          client.Info // its ID is 0 if that is not known
	lookups       uint64      // the kernel's references
	changed       uint64      // the serial of the last change made here
	missed        uint64      // the serial of a sibling's save that it has yet to catch up with, or 0
	gone          bool        // it was removed or replaced
	misses        int         // of a directory: how many of its files had to be fetched

	// Of a directory in which files have been created here.
	created      time.Time // the last of them
	beforeCreate time.Time // its ChangeTime then

	opens            int               // its handles, and the opens that are under way
	writers, readers int               // the handles that can write, and those that cannot
	executed         bool              // it was opened by execve, and is still open
	file             *client.File      // reads the saved version while the node is open
	draft            *draft            // set while there is something to save; written under both locks
	unsaved          client.Attr       // attributes to save with the draft
	isNew            bool              // the draft is of a file that has no entry yet
	openings         []opening         // who has opened it while it was new
	refused          bool              // the draft is not shown to new opens: see refuse
	lateness         lateness          // see lateedit.go
	lateAfter        uint64            // the size of the history up to which no save makes it late
	appended         bool              // the draft holds appended bytes, and nothing else
	appendsStuck     bool              // their save has failed, so lookups get a node without them
	passedBy         passing           // see look.go
	ticket           *writeback.Ticket // its last deferred change
	lastSave         *writeback.Ticket // and the last that had its contents
	timer            *time.Timer       // will save them
	checked          time.Time         // when info was last known to be of the newest version

	// dropped has the handles whose writes were given up, and whether each was told.
	dropped map[uint64]bool
	// yielded is the last truncation, if another machine has made it void.
	yielded *yieldedCut

	// Of a file that is open while other machines append to it.
	grew       bool // it has followed them
	endMayMove bool // the draft has only writes that may be appends
	extended   bool // it has, whether or not a program has seen that
	watched    bool // see watchEnd
	lastCall   callState
	lastCaller uint32 // its thread

	pages       pageState
	kernelSize  sizeBounds
	shrinkage   shrinkage
	failedWrite failedWrite // the last, until the file is next changed
	formerEnds  []formerEnd // since it was last locked

	hasPages                  bool // the kernel may have cached some of the content
	appendsMoved              bool // they have changed the size since the kernel last asked for it before a read
	pagesMarked, pagesDropped int  // how often those became stale, and were dropped
	resizes, resizesShown     int  // how often another version has changed the size, and the kernel has learnt that
	// pagesFrom has the versions that stale pages may show, if a mapping may still write those.
	pagesFrom []pageSource
}

// A place is what is known of where a node is.
type place struct {
	parent   *node
	name     string
	aliases  []alias          // its other names, if it is a linked file
	children map[string]*node // what each name was last found to be
	movedTo  string           // where another machine has put it, until a lookup finds it there
	seen     client.Sighting  // from where it is followed
	fromView bool             // its last lookup was answered by a stale view
	askers   []asker          // see asker.go
	lostName uint64           // the serial at which this mount last took a name from it
	renamed  uint64           // of a directory: the same for any of its entries
	knownAs  []alias          // its keys in kernelNames
	stranded bool             // the kernel keeps it under a name that it has lost: see cover.go
	withheld bool             // no further lookup gets it until it has been opened: see retry.go
}

// isWithin reports whether n is dir, or was last found below it. The caller holds mu.
func (n *node) isWithin(dir *node) bool { return n != nil && (n == dir || n.parent.isWithin(dir)) }

// isOpen reports whether n is an open file. The caller holds mu.
func (n *node) isOpen() bool { return n.opens > 0 && !n.info.IsDir() }

func (n *node) isRoot() bool { return n.id == fuse.FUSE_ROOT_ID }

func newNode(id uint64, info client.Info) *node {
	return &node{id: id, lock: newMutex(), info: info, checked: time.Now()}
}

// with calls do while holding n's lock.
func (n *node) with(ctx context.Context, do func() error) error {
	if err := n.lock.lock(ctx); err != nil {
		return err
	}
	defer n.lock.unlock()
	return do()
}

func (n *node) path() string {
	var room [256]byte
	return cmp.Or(string(n.appendPath(room[:0])), "/")
}

// appendPath appends nothing for the root.
func (n *node) appendPath(b []byte) []byte {
	switch {
	case n.movedTo != "":
		return append(b, n.movedTo...)
	case n.parent == nil:
		return b
	}
	return append(append(n.parent.appendPath(b), '/'), n.name...)
}

// attach makes n what name means in dir.
func (n *node) attach(dir *node, name string) {
	if dir.children == nil {
		dir.children = map[string]*node{}
	}
	n.parent, n.name, n.movedTo, dir.children[name] = dir, name, "", n
}

// detach keeps lookups from finding n. It stays usable for whoever has it open.
func (n *node) detach() {
	n.dropAliases()
	if n.parent != nil && n.parent.children[n.name] == n {
		delete(n.parent.children, n.name)
	}
}

func (f *fileSystem) infoOf(n *node) client.Info {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.info
}

func (f *fileSystem) pathOf(n *node) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.path()
}

// next returns a new serial. The caller holds mu.
func (f *fileSystem) next() uint64 {
	f.serial++
	return f.serial
}

// add makes a node for a name in dir. The caller holds mu.
func (f *fileSystem) add(dir *node, name string, info client.Info) *node {
	n := newNode(0, info)
	f.register(n, dir, name)
	return n
}

// register gives a new node its number and its name. The caller holds mu.
func (f *fileSystem) register(n, dir *node, name string) {
	n.id = f.next()
	n.changed = n.id
	n.attach(dir, name)
	f.nodes[n.id] = n
	f.enrol(n)
	if len(f.nodes) > maxNodes {
		select {
		case f.crowded <- struct{}{}:
		default:
		}
	}
}

// introduce gives the kernel a reference to a new node. The caller holds mu.
func (n *node) introduce(out *fuse.EntryOut) {
	n.lookups++
	n.fillEntry(out)
}

// fillEntry answers a lookup with n. The kernel may keep neither the name nor the attributes: of two
// answers that are under way it keeps the first to arrive, which may be the older. The caller holds mu.
func (n *node) fillEntry(out *fuse.EntryOut) {
	out.NodeId = n.id
	fillAttr(n, &out.Attr)
}

// wholeGate is the weight that shuts the gate.
const wholeGate = 1 << 30

// enter calls do at a moment when paths stay as they are and the snapshot is
// young enough. A weight of wholeGate keeps everybody else out.
func (f *fileSystem) enter(ctx context.Context, weight int64, do func() error) error {
	for {
		err := f.enterOnce(ctx, weight, do)
		if !errors.Is(err, client.ErrOutdated) || f.At != nil {
			return err
		}
		// This was the first visit to a protected directory. The next view covers it.
		f.snapshot.Expire()
	}
}

// renewSnapshot takes a new view if a call that began then may not use the old one.
func (f *fileSystem) renewSnapshot(ctx context.Context, began time.Duration) error {
	if !f.snapshot.Due(began) {
		return nil
	}
	if err := f.gate.Acquire(ctx, wholeGate); err != nil {
		return err
	}
	defer f.gate.Release(wholeGate)
	if !f.snapshot.Due(began) {
		return nil
	}
	return f.snapshot.Advance(ctx)
}

func (f *fileSystem) enterOnce(ctx context.Context, weight int64, do func() error) error {
	if err := f.settleAbandoned(ctx); err != nil {
		return err
	}
	if err := f.renewSnapshot(ctx, elapsed.Now()); err != nil {
		return err
	}
	if err := f.gate.Acquire(ctx, weight); err != nil {
		return err
	}
	defer f.gate.Release(weight)
	return do()
}

// adopt gives the user who mounted whatever belongs to root, which includes
// all that was saved without an owner.
func (f *fileSystem) adopt(info *client.Info) {
	if info.UID == 0 && f.owner.Uid != 0 {
		info.UID, info.GID = f.owner.Uid, f.owner.Gid
	}
}

func (f *fileSystem) Forget(id, lookups uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.nodes[id]; n != nil && id != fuse.FUSE_ROOT_ID {
		n.lookups -= lookups
		if n.lookups == 0 {
			f.kernelNames.forget(n)
		}
		f.collect(n)
	}
}

// collect drops n if nothing refers to it. A directory stays while it has a child, which
// would otherwise not follow its renames. The caller holds mu.
func (f *fileSystem) collect(n *node) {
	if f.nodes[n.id] != n || n.lookups > 0 || n.opens > 0 || len(n.children) > 0 || n.isRoot() {
		return
	}
	names := append(slices.Clone(n.aliases), alias{n.parent, n.name})
	n.detach()
	delete(f.nodes, n.id)
	delete(f.underLocks, n)
	f.dismiss(n)
	for _, name := range names {
		f.collect(name.dir)
	}
}

// prune asks the kernel to forget some inodes whenever it holds too many.
func (f *fileSystem) prune() {
	for {
		select {
		case <-f.crowded:
		case <-f.life.Done():
			return
		}
		var ids []uint64
		files := map[alias]*node{}
		f.mu.Lock()
		for _, n := range f.nodes {
			if n.opens > 0 || n.lookups == 0 || n.parent == nil {
				continue
			}
			if !n.info.IsDir() {
				for _, name := range n.knownAs {
					files[name] = n
				}
			}
			if ids = append(ids, n.id); len(ids) == maxNodes/10 {
				break
			}
		}
		f.mu.Unlock()
		if f.conn.Prune(ids) != nil {
			f.invalidate(files)
		}
		time.Sleep(100 * time.Millisecond) // for the kernel to answer with Forget
	}
}

// invalidate has the kernel drop some names, but none that is covered.
func (f *fileSystem) invalidate(files map[alias]*node) {
	ways, err := f.waysToCovers()
	for name, n := range files {
		if err == nil && !ways.leadThrough(n, name) {
			_ = f.conn.Invalidate(name.dir.id, name.name) // It fails if the kernel has dropped it already.
		}
	}
}

// source returns where to read from now. The caller is inside the gate.
func (f *fileSystem) source() source.Tree {
	if f.queue.IsEmpty() {
		return f.savedTree()
	}
	return f.queue.Over(f.savedTree)
}

func (f *fileSystem) savedTree() source.Tree {
	if f.snapshot.Usable() {
		return f.snapshot
	}
	return source.Fresh(f.client)
}

func (f *fileSystem) keeper() writeback.Keeper { return writeback.NewKeeper(f.client, f.TempDir) }
