//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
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
	kept        *keptCopy    // see copy.go

	// The rest is guarded by the file system's mu, or by a share of that and this one: see mutex.go.
	mu sync.Mutex
	place
	family        *family         // nil for a directory
	number        uint64          // the inode number that it has shown since it was saved, or 0
	chosen        uint64          // its key in byChosen, or 0
	rightsChanged bool            // another machine has changed its owner or mode: see noteRights
	info          client.Info     // its ID is 0 if that is not known
	lookups       uint64          // the kernel's references
	changed       uint64          // the serial of the last change made here
	missed        uint64          // the serial of a sibling's save that it has yet to catch up with, or 0
	missedWrites  []client.Extent // what such saves have written under a lock
	gone          bool            // it was removed or replaced
	lent          *Attr           // what the kernel may have been allowed to keep: see lendAttributes
	misses        int             // of a directory: how many of its files had to be fetched

	// Of a directory in which files have been created here.
	created      time.Time // the last of them
	beforeCreate time.Time // its ChangeTime then

	opens            int // its handles, and the opens that are under way
	handles          []uint64
	writers, readers int          // the handles that can write, and those that cannot
	executed         bool         // it was opened by execve, and is still open
	file             *client.File // reads the saved version while the node is open
	unsavedWork
	ticket   *writeback.Ticket // its last deferred change
	lastSave *writeback.Ticket // and the last that had its contents
	timer    *time.Timer       // will save them
	checked  time.Time         // when info was last known to be of the newest version

	// dropped has the handles whose writes were given up, and whether each was told.
	dropped map[uint64]bool
	// yielded is the last truncation, if another machine has made it void.
	yielded *yieldedCut

	// Of a file that is open while other machines append to it.
	grew       bool // it has followed them
	extended   bool // it has, whether or not a program has seen that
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

// The nodeTable has all nodes and handles, and asks no server. It is guarded by mu.
type nodeTable struct {
	*shared

	nodes          map[uint64]*node
	byID           nodeIndex
	byChosen       nodeIndex // see enrol
	handles        map[uint64]handle
	writable       map[uint64]struct{} // those of them that can write
	kernelNames    kernelNames
	retries        retries
	underLocks     map[*node]struct{}      // whose drafts may have been written under a lock
	orphanedLosses map[uint64]orphanedLoss // by the inode numbers of their files
	stopping       bool                    // the drafts are being saved for the last time
	identified     uint64                  // the serial at which deferred creations last got their IDs
	serial         uint64                  // the last number given to a node, a listing or a change
	crowded        chan struct{}           // signals that there are too many nodes
}

func newNodeTable(s *shared) *nodeTable {
	now := time.Now()
	root := newNode(Root, client.Info{
		ID: Root, Mode: meta.RootMode, UID: s.owner.UID, GID: s.owner.GID,
		ModTime: now, AccessTime: now, ChangeTime: now,
	})
	return &nodeTable{
		shared: s, nodes: map[uint64]*node{Root: root}, byID: nodeIndex{}, byChosen: nodeIndex{}, handles: map[uint64]handle{}, writable: map[uint64]struct{}{},
		kernelNames: kernelNames{}, retries: newRetries(), underLocks: map[*node]struct{}{}, orphanedLosses: map[uint64]orphanedLoss{},
		serial: Root, crowded: make(chan struct{}, 1),
	}
}

// isWithin reports whether n is dir, or was last found below it. The caller holds mu.
func (n *node) isWithin(dir *node) bool { return n != nil && (n == dir || n.parent.isWithin(dir)) }

// isOpen reports whether n is an open file. The caller holds mu.
func (n *node) isOpen() bool { return n.opens > 0 && !n.info.IsDir() }

func (n *node) isRoot() bool { return n.id == Root }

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

// node returns the one with a number, or nil.
func (nt *nodeTable) node(id uint64) *node {
	nt.mu.RLock()
	defer nt.mu.RUnlock()
	return nt.nodes[id]
}

func (nt *nodeTable) infoOf(n *node) client.Info {
	nt.lockFile(n)
	defer nt.unlockFile(n)
	return n.info
}

func (nt *nodeTable) pathOf(n *node) string {
	nt.mu.RLock()
	defer nt.mu.RUnlock()
	return n.path()
}

// next returns a new serial. The caller holds mu.
func (nt *nodeTable) next() uint64 {
	nt.serial++
	return nt.serial
}

// add makes a node for a name in dir. The caller holds mu.
func (nt *nodeTable) add(dir *node, name string, info client.Info) *node {
	n := newNode(0, info)
	nt.register(n, dir, name)
	return n
}

// register gives a new node its number and its name. The caller holds mu.
func (nt *nodeTable) register(n, dir *node, name string) {
	n.id = nt.next()
	n.changed = n.id
	n.attach(dir, name)
	nt.nodes[n.id] = n
	nt.enrol(n)
	if len(nt.nodes) > maxNodes {
		select {
		case nt.crowded <- struct{}{}:
		default:
		}
	}
}

// introduce gives the kernel a reference to a new node. The caller holds mu.
func (n *node) introduce(out *Entry) {
	n.lookups++
	n.fillEntry(out)
}

// fillEntry answers a lookup with n. The kernel may keep neither the name nor the attributes, unless briefnames.go lends them.
// The caller holds mu.
func (n *node) fillEntry(out *Entry) {
	out.Node = n.id
	fillAttr(n, &out.Attr)
}

// wholeGate is the weight that shuts the gate.
const wholeGate = 1 << 30

// enter calls do at a moment when paths stay as they are and the snapshot is
// young enough. A weight of wholeGate keeps everybody else out.
func (rd *reader) enter(ctx context.Context, weight int64, do func() error) error {
	for {
		err := rd.enterOnce(ctx, weight, do)
		if !errors.Is(err, client.ErrOutdated) || rd.At != nil {
			return err
		}
		// This was the first visit to a protected directory. The next view covers it.
		rd.snapshot.Expire()
	}
}

// renewSnapshot takes a new view if a call that began then may not use the old one.
func (rd *reader) renewSnapshot(ctx context.Context, began time.Duration) error {
	if !rd.snapshot.Due(began) {
		return nil
	}
	if err := rd.gate.Acquire(ctx, wholeGate); err != nil {
		return err
	}
	defer rd.gate.Release(wholeGate)
	if !rd.snapshot.Due(began) {
		return nil
	}
	return rd.snapshot.Advance(ctx)
}

func (rd *reader) enterOnce(ctx context.Context, weight int64, do func() error) error {
	if err := rd.settleAbandoned(ctx); err != nil {
		return err
	}
	if err := rd.renewSnapshot(ctx, elapsed.Now()); err != nil {
		return err
	}
	if err := rd.gate.Acquire(ctx, weight); err != nil {
		return err
	}
	defer rd.gate.Release(weight)
	return do()
}

// adopt gives the user who mounted whatever belongs to root, which includes
// all that was saved without an owner.
func (rd *reader) adopt(info *client.Info) {
	if info.UID == 0 && rd.owner.UID != 0 {
		info.UID, info.GID = rd.owner.UID, rd.owner.GID
	}
}

// Forget takes back some of the kernel's references to a node.
func (f *FS) Forget(id, lookups uint64) { f.table.forget(id, lookups) }

func (nt *nodeTable) forget(id, lookups uint64) {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	if n := nt.nodes[id]; n != nil && id != Root {
		n.lookups -= lookups
		if n.lookups == 0 {
			nt.kernelNames.forget(n)
		}
		nt.collect(n)
	}
}

// collect drops n if nothing refers to it. A directory stays while it has a child, which
// would otherwise not follow its renames. The caller holds mu.
func (nt *nodeTable) collect(n *node) {
	if nt.nodes[n.id] != n || n.lookups > 0 || n.opens > 0 || len(n.children) > 0 || n.isRoot() {
		return
	}
	names := append(slices.Clone(n.aliases), alias{n.parent, n.name})
	n.detach()
	delete(nt.nodes, n.id)
	delete(nt.underLocks, n)
	nt.dismiss(n)
	for _, name := range names {
		nt.collect(name.dir)
	}
}

// prune asks the kernel to forget some inodes whenever it holds too many.
func (ns *namespace) prune() {
	for {
		select {
		case <-ns.table.crowded:
		case <-ns.life.Done():
			return
		}
		var ids []uint64
		files := map[alias]*node{}
		ns.mu.Lock()
		for _, n := range ns.table.nodes {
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
		ns.mu.Unlock()
		if ns.conn.Prune(ids) != nil {
			ns.invalidate(files)
		}
		time.Sleep(100 * time.Millisecond) // for the kernel to answer with Forget
	}
}

// invalidate has the kernel drop some names, but none that is covered.
func (ns *namespace) invalidate(files map[alias]*node) {
	ways, err := ns.waysToCovers()
	for name, n := range files {
		if err == nil && !ways.leadThrough(n, name) {
			_ = ns.conn.Invalidate(name.dir.id, name.name) // It fails if the kernel has dropped it already.
		}
	}
}

// source returns where to read from now. The caller is inside the gate.
func (rd *reader) source() source.Tree {
	if rd.queue.IsEmpty() {
		return rd.savedTree()
	}
	return rd.queue.Over(rd.savedTree)
}

func (rd *reader) savedTree() source.Tree {
	if rd.snapshot.Usable() {
		return rd.snapshot
	}
	return source.Fresh(rd.client)
}

func (vs *versions) keeper() writeback.Keeper { return writeback.NewKeeper(vs.client, vs.TempDir) }
