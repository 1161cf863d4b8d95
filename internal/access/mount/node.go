//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

const (
	// maxNodes is how many inodes the kernel may hold before it is asked to
	// drop some. It would keep millions.
	maxNodes = 100_000
	// briefWait bounds the wait of a call that can do without the servers' answer.
	briefWait = time.Second
)

// A node is an inode that the kernel knows: a directory's path, or one version
// of a file together with what this mount has written to it since.
type node struct {
	id     uint64
	family *family // nil for a directory; written under both locks
	// lock is held to use draft's bytes, and to change or move the entry.
	lock mutex
	// These are guarded by lock.
	synchronous bool   // the save under way is for a write with O_SYNC, and may not be deferred
	escaped     bool   // a removal or a rename has just taken its name, but it may have another: see displace
	countedAt   uint64 // the epoch at which countNames has last found a single name, or 0
	inDoubt     error  // why nobody can tell whether the draft was saved, so that it must not be again

	// The rest is guarded by fileSystem.mu.
	parent   *node
	name     string
	aliases  []alias          // its other names, if it is a linked file
	children map[string]*node // what each name was last found to be
	info     client.Info      // its ID is 0 if that is not known
	lookups  uint64           // the kernel's references
	changed  uint64           // the serial of the last change made here
	missed   uint64           // the serial of a sibling's save that it has yet to catch up with, or 0
	gone     bool             // it was removed or replaced
	vanished bool             // the last lookup in it found that another machine has taken it away
	movedTo  string           // where another machine has put it
	misses   int              // of a directory: how many of its files had to be fetched

	// hiddenLookup is when a thread that cannot be seen last found it: see lastLookups.
	hiddenLookup time.Time

	// Of a directory in which files have been created here.
	created      time.Time // the last of them
	beforeCreate time.Time // its ChangeTime then

	opens, writers int
	executed       bool         // it was opened by execve, and is still open
	file           *client.File // reads the saved version while the node is open
	draft          *draft       // set while there is something to save; written under both locks
	unsaved        client.Attr  // attributes to save with the draft
	isNew          bool         // the draft is of a file that has no entry yet
	madeIn         directory    // where it was created, while it is new
	openings       []opening    // who has opened it while it was new
	refused        bool         // the draft is not shown to new opens: see refuse
	appended       bool         // the draft holds appended bytes, and nothing else
	ticket         *ticket      // its last deferred change
	timer          *time.Timer  // will save them
	createdAt      uint64       // the epoch at which its deferred creation was saved
	checked        time.Time    // when info was last known to be of the newest version

	// dropped has the handles whose writes were given up, and whether each was told.
	dropped map[uint64]bool
	// yielded is the last truncation, if another machine has made it void and no lock was taken since.
	yielded *yieldedCut

	// Of a file that is open while other machines append to it.
	grew      bool   // it has followed them
	rotatedTo string // the name that one of them has given it
	untraced  bool   // it has left its directory

	kernelSize  sizeBounds
	failedWrite failedWrite // the last, until the file is next changed
	formerEnds  []formerEnd // since it was last locked

	hasPages                  bool // the kernel may have cached some of the content
	wasRead                   bool // it has asked for some
	appendsMoved              bool // they have changed the size since the kernel last asked for it before a read
	pagesMarked, pagesDropped int  // how often those became stale, and were dropped
	attrsMarked, attrsDropped int  // the same for its attributes alone
	resizes, resizesShown     int  // how often another version has changed the size, and the kernel has learnt that
	// needsAnswer says that the kernel must not ignore the next lookup's attributes. See dropStaleAttributes.
	needsAnswer bool
	// pagesFrom has the versions that stale pages may show, if a mapping may still write those.
	pagesFrom []pageSource
}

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
	switch {
	case n.movedTo != "":
		return n.movedTo
	case n.parent == nil:
		return "/"
	}
	return path.Join(n.parent.path(), n.name)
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

// shows reports whether the kernel's inode for n, with its cached pages, can
// stand for info.
func (n *node) shows(info *client.Info) bool {
	if n.info.IsDir() {
		return info.IsDir() && !n.isReplacedBy(info)
	}
	return inode(&n.info) == inode(info) && n.info.Tree == info.Tree && n.info.Target == info.Target &&
		unixMode(&n.info)&syscall.S_IFMT == unixMode(info)&syscall.S_IFMT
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
	if !n.info.IsDir() {
		f.enrol(n)
	}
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

// fillEntry answers a lookup with n. The kernel must look the name up again for the next
// call, even that of a directory: it refuses some calls on one without asking. The caller holds mu.
func (n *node) fillEntry(out *fuse.EntryOut) {
	out.NodeId = n.id
	fillAttr(n, &out.Attr)
	out.SetAttrTimeout(n.attrTimeout())
}

func (n *node) attrTimeout() time.Duration {
	if n.info.IsDir() || n.appended { // see settleEnd
		return 0
	}
	return followInterval // This covers only fstat: every walk to a file brings its attributes anew.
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
		f.snapshot.expire()
	}
}

// renewSnapshot takes a new view if a call that began then may not use the old one.
func (f *fileSystem) renewSnapshot(ctx context.Context, began time.Duration) error {
	if !f.snapshot.due(began) {
		return nil
	}
	if err := f.gate.Acquire(ctx, wholeGate); err != nil {
		return err
	}
	defer f.gate.Release(wholeGate)
	if !f.snapshot.due(began) {
		return nil
	}
	return f.snapshot.advance(ctx)
}

func (f *fileSystem) enterOnce(ctx context.Context, weight int64, do func() error) error {
	if err := f.renewSnapshot(ctx, elapsed.Now()); err != nil {
		return err
	}
	if err := f.gate.Acquire(ctx, weight); err != nil {
		return err
	}
	defer f.gate.Release(weight)
	return do()
}

func (f *fileSystem) Lookup(interrupt <-chan struct{}, h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return f.serve(interrupt, h, func(ctx context.Context, dir *node) error {
		if err := f.permit(ctx, caller(h.Caller), dir, fuse.X_OK); err != nil {
			return err
		}
		if len(name) > client.MaxName {
			return syscall.ENAMETOOLONG
		}
		f.expireIfReopening(h.Pid, dir, name)
		f.mu.Lock()
		f.lastLookups.note(h.Pid, nil)
		f.mu.Unlock()
		var n *node
		err := errOvertaken
		for err == errOvertaken {
			if err := f.confirmNew(ctx, dir, name); err != nil {
				return err
			}
			if err := f.saveAppends(ctx, dir, name); err != nil {
				return err
			}
			err = f.enter(ctx, 1, func() (err error) {
				n, err = f.lookupFor(ctx, h.Pid, dir, name)
				return err
			})
		}
		if n == nil && err == nil {
			err = f.queue.explainMiss(path.Join(f.pathOf(dir), name), h.Pid)
		}
		if n == nil {
			return err // An answer with no node is a miss.
		}
		// An append that came meanwhile has kept n at its old version.
		if err := f.saveAppends(ctx, dir, name); err != nil {
			f.Forget(n.id, 1)
			return err
		}
		f.dropStaleAttributes(n)
		err = f.withFreshPages(ctx, n, func() {
			n.fillEntry(out)
			n.kernelSize.noteLookup(h.Pid, n.info.Size)
			f.lastLookups.note(h.Pid, n)
		})
		if err != nil {
			f.Forget(n.id, 1) // The kernel does not get its reference.
		}
		return err
	})
}

// errOvertaken says that this mount changed an entry while it was being read.
var errOvertaken = errors.New("overtaken")

// lookup returns the node for a name, with a new reference of the kernel's, or nil.
func (f *fileSystem) lookup(ctx context.Context, dir *node, name string) (*node, error) {
	if err := f.confirmName(ctx, dir, name); err != nil {
		return nil, err
	}
	known := f.child(dir, name)
	confirmed := f.leaseConfirms(known)
	f.mu.Lock()
	if n := dir.children[name]; n != nil && (n.draft != nil || confirmed && n == known) {
		defer f.mu.Unlock()
		n.goBy(dir, name)
		n.lookups++
		return n, nil
	}
	at := path.Join(dir.path(), name)
	began := f.serial
	f.mu.Unlock()

	// Most lookups come before an open, so a small file's bytes come along,
	// unless the last few were made by something like ls -l or git status.
	info, err := f.source().stat(ctx, at, f.unopened.Load() < 8)
	if err == nil && f.mayMisdirect(&info) {
		info, err = f.confirmEntry(ctx, at, info)
	}
	// ESTALE would not do for a directory that is gone: mkdir hands it on.
	missing := errors.Is(err, client.ErrNotExist) || err == errDirGone
	if err != nil && !missing {
		return nil, err
	}
	f.adopt(&info)
	if !missing && info.Mode.IsRegular() {
		f.unopened.Add(1)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if !missing && !info.IsDir() {
		if err := f.share(dir, name, &info, began); err != nil {
			return nil, err
		}
	}
	n := dir.children[name]
	switch dir.vanished = err == errDirGone; {
	case n != nil && (n.draft != nil || !missing && n.info.Epoch > info.Epoch):
	case n != nil && n.changed > began:
		return nil, errOvertaken
	case missing:
		if n != nil {
			n.dropName(dir, name)
		}
		return nil, nil
	case n != nil && n.shows(&info) && !n.isFollowedLog():
		info.ID = cmp.Or(info.ID, n.info.ID) // The overlay does not learn the IDs of new entries.
		n.noteAttributes(&info)
		n.info = info
		n.checked = time.Now()
		n.caughtUp(began)
	default:
		n = f.add(dir, name, info)
	}
	if !missing {
		n.goBy(dir, name)
	}
	n.lookups++
	return n, nil
}

// confirmName takes a name from a file with a draft if another machine has removed or
// replaced that file. Lookups would go on finding it otherwise. The caller is inside the gate.
func (f *fileSystem) confirmName(ctx context.Context, dir *node, name string) error {
	f.mu.Lock()
	n := dir.children[name]
	if n == nil || n.draft == nil || n.isNew {
		f.mu.Unlock()
		return nil
	}
	at := path.Join(dir.path(), name)
	began := f.serial
	f.mu.Unlock()
	info, err := f.planned().stat(ctx, at, false)
	if err != nil && !isMissing(err) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.renumber(n, &info)
	}
	if err == nil && inode(&info) == inode(&n.info) || dir.children[name] != n {
		return nil
	}
	if n.changed > began {
		return errOvertaken
	}
	n.dropName(dir, name)
	return nil
}

// leaseConfirms reports whether a lease shows that n, which may be nil, is a directory
// that still has its name and mode. It says nothing of the times, which is enough
// for a walk, as the kernel keeps no attributes of a directory. The caller is inside the gate.
func (f *fileSystem) leaseConfirms(n *node) bool {
	if n == nil || f.snapshot != nil || !f.queue.isEmpty() {
		return false
	}
	known := f.infoOf(n)
	if !known.IsDir() {
		return false
	}
	found, ok := f.client.Ancestor(f.pathOf(n))
	return ok && found.ID == known.ID && found.Version == known.Version
}

// recheck is refresh for a call that does not look at a directory's times.
func (f *fileSystem) recheck(ctx context.Context, n *node) error {
	if n.id == fuse.FUSE_ROOT_ID || !f.infoOf(n).IsDir() {
		return nil // The root's mode is the mount's own, and a file has just been looked up.
	}
	var confirmed bool
	err := f.enter(ctx, 1, func() error {
		confirmed = f.leaseConfirms(n)
		return nil
	})
	if err != nil || confirmed {
		return err
	}
	return f.refresh(ctx, n)
}

// adopt gives the user who mounted whatever belongs to root, which includes
// all that was saved without an owner.
func (f *fileSystem) adopt(info *client.Info) {
	if info.UID == 0 && f.owner.Uid != 0 {
		info.UID, info.GID = f.owner.Uid, f.owner.Gid
	}
}

// refresh reads a directory's attributes anew. If its path is no directory any
// more, or it is open and has been replaced, ESTALE has the kernel walk again without its cache.
func (f *fileSystem) refresh(ctx context.Context, n *node) error {
	if n.id == fuse.FUSE_ROOT_ID {
		f.refreshRoot(ctx, n)
		return nil
	}
	f.mu.Lock()
	skip, began := n.gone || !n.info.IsDir(), f.serial
	f.mu.Unlock()
	if skip {
		return nil
	}
	return f.enter(ctx, 1, func() error {
		info, err := f.source().stat(ctx, f.pathOf(n), false)
		switch {
		case errors.Is(err, client.ErrNotExist):
			return errDirGone
		case err != nil:
			return err
		case !info.IsDir():
			return syscall.ESTALE
		}
		f.adopt(&info)
		f.mu.Lock()
		defer f.mu.Unlock()
		if n.changed > began || n.info.Epoch > info.Epoch {
			return nil
		}
		if n.isReplacedBy(&info) {
			return syscall.ESTALE
		}
		if n.opens > 0 {
			info.ID = cmp.Or(info.ID, n.info.ID) // The overlay does not learn the IDs of new entries.
		}
		n.info = info
		return nil
	})
}

// refreshRoot sets the root's times whenever the tree has changed: it has no
// entry to keep them in. It neither waits long nor fails, since df, umount and
// a listing of the folder above all ask.
func (f *fileSystem) refreshRoot(ctx context.Context, root *node) {
	ctx, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	_ = f.enter(ctx, 1, func() error {
		info, err := f.source().stat(ctx, "/", false)
		f.mu.Lock()
		defer f.mu.Unlock()
		if err == nil {
			root.info.Links = info.Links
		}
		if now := time.Now(); err == nil && root.info.Tree != info.Tree {
			root.info.Tree, root.info.ModTime, root.info.ChangeTime = info.Tree, now, now
		}
		return err
	})
}

func (f *fileSystem) Forget(id, lookups uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.nodes[id]; n != nil && id != fuse.FUSE_ROOT_ID {
		n.lookups -= lookups
		f.collect(n)
	}
}

// collect drops n if nothing refers to it. A directory stays while it has a child, which
// would otherwise not follow its renames. The caller holds mu.
func (f *fileSystem) collect(n *node) {
	if n.lookups > 0 || n.opens > 0 || len(n.children) > 0 || n.id == fuse.FUSE_ROOT_ID {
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
		var fallback []func()
		f.mu.Lock()
		for _, n := range f.nodes {
			if n.opens > 0 || n.lookups == 0 || n.parent == nil {
				continue
			}
			if parent, name := n.parent.id, n.name; !n.info.IsDir() {
				fallback = append(fallback, func() { _ = f.conn.Invalidate(parent, name) })
			}
			if ids = append(ids, n.id); len(ids) == maxNodes/10 {
				break
			}
		}
		f.mu.Unlock()
		if f.conn.Prune(ids) != nil {
			for _, forget := range fallback {
				forget()
			}
		}
		time.Sleep(100 * time.Millisecond) // for the kernel to answer with Forget
	}
}
