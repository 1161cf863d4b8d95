//go:build linux

package mount

import (
	"context"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// The kernel pads a file with zeros up to the size that it has, and no notice lowers that. So when a node
// moves to a shorter version, the mount has the kernel ask: see kernel.Conn.SyncSize.

// A shrinkage says whether the kernel may have too large a size for a node.
type shrinkage struct {
	// These are guarded by fileSystem.mu.
	count, shown int // how often another version has shortened it, and the kernel has learnt that
	// storing is held from reading a size to the end of the notice that raises the kernel's to it.
	storing sync.Mutex
}

func (f *fileSystem) mayBePadded(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.shrinkage.shown < n.shrinkage.count
}

// lowerSize returns once the kernel's size for n is not too large. If it fails with ESTALE, a new lookup gets another
// node. It goes on alone if ctx ends. The caller holds no lock, and nor does the kernel for the request that it serves.
func (f *fileSystem) lowerSize(ctx context.Context, n *node) error {
	if !f.mayBePadded(n) {
		return nil
	}
	done := make(chan error, 1)
	go func() { done <- f.syncSize(n) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *fileSystem) syncSize(n *node) error {
	n.shrinkage.storing.Lock() // A notice of the old size must not come afterwards.
	f.mu.Lock()
	count, resizes := n.shrinkage.count, n.resizes
	f.mu.Unlock()
	n.shrinkage.storing.Unlock()
	err := f.conn.SyncSize(n.id)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.Logger.Warn("the kernel could not be told that a file has shrunk", "path", n.path(), "error", err)
		n.withheld = true
		return syscall.ESTALE
	}
	n.shrinkage.shown = max(n.shrinkage.shown, count)
	if n.resizes != resizes {
		n.resizes++ // This may have undone the notice of a later size.
	}
	return nil
}

// lowerSizeForReaders is lowerSize for a request during which the kernel may have locked the inode or a page. So the wait has a limit.
func (f *fileSystem) lowerSizeForReaders(ctx context.Context, n *node) {
	if !f.mayBePadded(n) {
		return
	}
	f.mu.Lock()
	hasReaders := slices.ContainsFunc(f.handlesOn(n), func(h handle) bool { return h.reads })
	f.mu.Unlock()
	if hasReaders {
		ctx, cancel := context.WithTimeout(ctx, briefWait)
		defer cancel()
		_ = f.lowerSize(ctx, n) // Until it succeeds, checkPadding guards them.
	}
}

// checkPadding fails a read of pages that has come back short, if the kernel might show zeros for the rest. Its wait has
// a limit, as the kernel may need those pages to lower the size. If that was reading ahead, it asks again for the one that it needs.
func (f *fileSystem) checkPadding(ctx context.Context, n *node) error {
	f.lowerSizeForReaders(ctx, n)
	if f.mayBePadded(n) {
		return syscall.EIO
	}
	return nil
}

// lookupForSync answers the lookup by which kernel.Conn.SyncSize reaches a node, and reports whether this is one.
func (f *fileSystem) lookupForSync(thread uint32, name string, out *fuse.EntryOut) bool {
	if !kernel.Thread(thread).IsCaller() {
		return false
	}
	id, ok := kernel.NodeNamed(name)
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.nodes[id]; ok && n != nil {
		f.withholdSize(n)
		n.introduce(out)
	}
	return ok
}

// setAttrForSync answers the request of kernel.Conn.SyncSize.
func (f *fileSystem) setAttrForSync(id uint64, out *fuse.AttrOut) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.nodes[id]
	if n == nil {
		return fuse.ENOENT
	}
	// Were it this answer that raised the size, newer kernels would fill the last page with zeros.
	for f.growsUnderInodeLock(n) {
		resizes := n.resizes
		f.mu.Unlock()
		err := f.storeLastByte(n, resizes)
		f.mu.Lock()
		if err != nil {
			return fuse.EIO
		}
	}
	fillAttr(n, &out.Attr)
	return fuse.OK
}
