//go:build linux

package mount

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// A lock ends with its mount, but its holder is not told, and may go on through the next mount or a command. So each lock
// has a file in the home before it is granted. Whoever holds the home later takes such a lock as lost, and saves nothing
// while a program has its file open on the mount that has ended. If the holder is out of sight, any use of that mount counts.
// Nothing is synced, as no holder outlives a power cut.
// See journal/bugs/a-holder-outlived-its-mount.md.

const holdersDir = "holders"

// A holding describes a lock to later processes. It is stored as JSON.
type holding struct {
	Folder         uint64 // the identity of holdersDir
	Mount          kernel.Process
	Sight          kernel.Sight // of Mount
	Taker          kernel.Process
	File           kernel.FileID
	Path           string
	kernel.Opening // of the descriptor through which it was taken

	stored string // its own file
	holder uint32 // the process that was last found to have File open
}

// identityOf returns a number that no copy of a file or folder shares. A copy may get its inode number, but is born later.
func identityOf(name string) uint64 {
	var info unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_INO|unix.STATX_BTIME, &info) // It cannot be used either if this fails.
	return info.Ino ^ uint64(info.Btime.Sec)<<32 ^ uint64(info.Btime.Nsec)
}

// holdingOf returns the name of l's file in the home.
func (f *fileSystem) holdingOf(l *fileLock) string {
	self := kernel.Self()
	return filepath.Join(f.TempDir, holdersDir, fmt.Sprint(self.ID, "-", self.Started, "-", l.serial))
}

// storeHolding comes before a program is told that it has l through a handle.
func (f *fileSystem) storeHolding(l *fileLock, through handle) error {
	l.storing.Lock()
	defer l.storing.Unlock()
	f.mu.Lock()
	h := holding{Mount: kernel.Self(), Sight: kernel.OwnSight(), File: f.conn.FileID(l.node.inode()), Path: l.node.path()}
	taker, local := l.pid, l.local
	f.mu.Unlock()
	if l.stored || local || f.TempDir == "" {
		return nil
	}
	name := f.holdingOf(l)
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return client.LocalError(err)
	}
	h.Folder, h.Taker = identityOf(filepath.Dir(name)), kernel.FindProcess(taker)
	h.Opening = kernel.Opening{Mode: through.accessMode, At: through.openedAt, By: kernel.Thread(through.opener).Process()}
	data, _ := json.Marshal(h) // It has only numbers and a string.
	if err := os.WriteFile(name, data, 0o600); err != nil {
		_ = os.Remove(name) // The next process removes one that it cannot read.
		return client.LocalError(err)
	}
	l.stored = true
	return nil
}

// dropHolding removes l's file from the home, if nothing of l is left. The caller does not hold mu.
func (f *fileSystem) dropHolding(l *fileLock) {
	l.storing.Lock()
	defer l.storing.Unlock()
	if l.stored && !f.holds(l) {
		_ = os.Remove(f.holdingOf(l)) // At worst it counts until its file is closed.
		l.stored = false
	}
}

// earlierLocks are the locks of mounts that have ended, until their holders are known to have let go.
type earlierLocks struct {
	mu   sync.Mutex
	left []*holding
}

// loadEarlierLocks is called by the process that holds the home.
func loadEarlierLocks(home string) *earlierLocks {
	dir := filepath.Join(home, holdersDir)
	entries, _ := os.ReadDir(dir) // Mostly there is no such folder.
	locks := new(earlierLocks)
	for _, entry := range entries {
		h := &holding{stored: filepath.Join(dir, entry.Name())}
		var mount kernel.Process
		if _, err := fmt.Sscanf(entry.Name(), "%d-%d-", &mount.ID, &mount.Started); err != nil || mount == kernel.Self() {
			continue
		}
		data, err := os.ReadFile(h.stored)
		if err != nil {
			continue
		}
		if json.Unmarshal(data, h) != nil || h.Folder != identityOf(dir) {
			_ = os.Remove(h.stored) // It was never granted, or was another device's. If it stays, it is left out again.
			continue
		}
		h.holder = h.Taker.ID
		locks.left = append(locks.left, h)
	}
	return locks
}

// isHeld reports whether a program may still take h for its own.
func (h *holding) isHeld() bool {
	search := kernel.Search{File: h.File, Opening: h.Opening, MayBeServed: h.Mount.IsRunning()}
	if _, err := os.Stat(h.stored); os.IsNotExist(err) || h.Sight.Boot != kernel.OwnSight().Boot {
		return false
	}
	if isHidden := h.Taker.ID == 0; isHidden || h.Sight != kernel.OwnSight() {
		h.holder = 0
		inUse, known := search.IsMountInUse()
		return inUse || !known && isHidden
	}
	if open, known := search.IsOpenIn(h.holder); open || !known && h.holder == h.Taker.ID && h.Taker.IsRunning() {
		return true
	}
	h.holder = search.FindOpener()
	return h.holder != 0
}

func (h *holding) describe() string {
	if h.holder == 0 {
		return fmt.Sprintf("the lock on %q from an earlier mount (its holder is out of sight: if that has ended, remove %s)", h.Path, h.stored)
	}
	return fmt.Sprintf("the lock of process %d on %q from an earlier mount", h.holder, h.Path)
}

// describe names for a person those that are still held.
func (e *earlierLocks) describe() (held []string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.left = slices.DeleteFunc(e.left, func(h *holding) bool {
		if !h.isHeld() {
			_ = os.Remove(h.stored) // At worst the next process looks again.
			return true
		}
		held = appendNew(held, h.describe())
		return false
	})
	return held
}

// check fails while one of them is held.
func (e *earlierLocks) check() error {
	if held := e.describe(); len(held) > 0 {
		return fmt.Errorf("%w: nothing is saved until %s is released by closing that file", client.ErrLockLost, held[0])
	}
	return nil
}

// EarlierLocks describes the locks of a home's earlier mounts whose holders have yet to let go.
func EarlierLocks(home string) []string { return loadEarlierLocks(home).describe() }

// CheckEarlierLocks fails while there are any of those.
func CheckEarlierLocks(home string) error { return loadEarlierLocks(home).check() }

// FencedByEarlierMounts returns a context whose updates fail while there are any of those.
func FencedByEarlierMounts(ctx context.Context, home string) context.Context {
	locks := loadEarlierLocks(home)
	if len(locks.left) == 0 {
		return ctx
	}
	return client.WithFences(ctx, func(context.Context) ([]client.Fence, func(), error) { return nil, func() {}, locks.check() })
}
