//go:build linux

// Package holders remembers who has the locks of a home's mounts.
//
// A lock ends with its mount, but its holder is not told, and may go on through the next mount or a command. So each lock
// has a file in the home before it is granted. Whoever holds the home later takes such a lock as lost, and saves nothing
// while a program has its file open on the mount that has ended. If the holder is out of sight, any use of that mount counts.
// Nothing is synced, as no holder outlives a power cut.
// See journal/bugs/a-holder-outlived-its-mount.md.
package holders

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/proc"
)

const holdersDir = "holders"

// A Grant says who was given a lock on which file.
type Grant struct {
	Taker        proc.Process
	File         proc.FileID
	Path         string
	proc.Opening // of the descriptor through which it was taken
}

// A holding describes a lock to later processes. It is stored as JSON.
type holding struct {
	Folder uint64 // the identity of holdersDir
	Mount  proc.Process
	Sight  proc.Sight // of Mount
	Grant

	stored string // its own file
	holder uint32 // the process that was last found to have File open
}

// Store writes the file of a lock with a number that is unique in this process, and returns its name.
func Store(home string, serial uint64, g Grant) (string, error) {
	dir, self := filepath.Join(home, holdersDir), proc.Self()
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	name := filepath.Join(dir, fmt.Sprint(self.ID, "-", self.Started, "-", serial))
	data, _ := json.Marshal(holding{Folder: IdentityOf(dir), Mount: self, Sight: proc.OwnSight(), Grant: g}) // It has only numbers and strings.
	if err := os.WriteFile(name, data, 0o600); err != nil {
		_ = os.Remove(name) // The next process removes one that it cannot read.
		return "", err
	}
	return name, nil
}

// Earlier are the locks of mounts that have ended, until their holders are known to have let go.
type Earlier struct {
	mu   sync.Mutex
	left []*holding
}

// Load is called by the process that holds the home.
func Load(home string) *Earlier {
	dir := filepath.Join(home, holdersDir)
	entries, _ := os.ReadDir(dir) // Mostly there is no such folder.
	locks := new(Earlier)
	for _, entry := range entries {
		h := &holding{stored: filepath.Join(dir, entry.Name())}
		var mount proc.Process
		if _, err := fmt.Sscanf(entry.Name(), "%d-%d-", &mount.ID, &mount.Started); err != nil || mount == proc.Self() {
			continue
		}
		data, err := os.ReadFile(h.stored)
		if err != nil {
			continue
		}
		if json.Unmarshal(data, h) != nil || h.Folder != IdentityOf(dir) {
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
	search := proc.Search{File: h.File, Opening: h.Opening, MayBeServed: h.Mount.IsRunning()}
	if _, err := os.Stat(h.stored); os.IsNotExist(err) || h.Sight.Boot != proc.OwnSight().Boot {
		return false
	}
	if isHidden := h.Taker.ID == 0; isHidden || h.Sight != proc.OwnSight() {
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
func (e *Earlier) describe() (held []string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.left = slices.DeleteFunc(e.left, func(h *holding) bool {
		if !h.isHeld() {
			_ = os.Remove(h.stored) // At worst the next process looks again.
			return true
		}
		if text := h.describe(); !slices.Contains(held, text) {
			held = append(held, text)
		}
		return false
	})
	return held
}

// Check fails while one of them is held.
func (e *Earlier) Check() error {
	if held := e.describe(); len(held) > 0 {
		return fmt.Errorf("%w: nothing is saved until %s is released by closing that file", client.ErrLockLost, held[0])
	}
	return nil
}

// Describe describes the locks of a home's earlier mounts whose holders have yet to let go.
func Describe(home string) []string { return Load(home).describe() }

// Fenced returns a context whose updates fail while there are any of those.
func Fenced(ctx context.Context, home string) context.Context {
	locks := Load(home)
	if len(locks.left) == 0 {
		return ctx
	}
	return client.WithFences(ctx, func(context.Context) ([]client.Fence, func(), error) { return nil, func() {}, locks.Check() })
}
