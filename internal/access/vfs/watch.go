//go:build linux

package vfs

import (
	"context"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// A file grows for as long as it has a reader, since sendfile and splice never ask for a size. So the mount looks at each,
// less often while nothing is appended. Of many files, it asks only about those whose directories' hashes have changed.

const (
	watchTick = followInterval / 2
	// longestWatchPause is the most time between two looks at a file, but for a tick.
	longestWatchPause = time.Second - watchTick
	// From manyWatched files on, the hashes of the directories above them are worth their reads.
	manyWatched = 16
	maxLooks    = 32 // at a time
)

// A watch says when a file is next looked at.
type watch struct {
	pause     time.Duration
	due       time.Time
	isLooking bool
}

// A watcher has the files that are open for reading, and some that just were. It is guarded by mu.
type watcher struct {
	*shared
	saver *saver

	files     map[*node]*watch
	isRunning bool
}

// add has n watched, if it has a reader. The caller holds mu.
func (w *watcher) add(n *node) {
	if w.files[n] != nil || !w.wants(n) {
		return
	}
	w.files[n] = &watch{pause: followInterval, due: time.Now().Add(followInterval)}
	if !w.isRunning {
		w.isRunning = true
		go w.run()
	}
}

func (w *watcher) wants(n *node) bool { return n.readers > 0 && !n.executed && w.At == nil }

// run ends when no file is left.
func (w *watcher) run() {
	hashes := newHashMemo(w.fingerprintAt)
	for turns.Pause(w.life, watchTick) == nil {
		due, watched := w.takeDue()
		if watched == 0 {
			return
		}
		if watched >= manyWatched {
			due = w.skipUnchanged(due, hashes)
			hashes.trim(watched)
		}
		for _, f := range due {
			go w.look(f.node)
		}
	}
}

// A fingerprint tells what is at a path from anything else. Files with the same bytes, as all empty ones, differ in their IDs.
type fingerprint struct {
	id   uint64
	tree [32]byte
}

func fingerprintOf(info *client.Info) fingerprint { return fingerprint{info.ID, info.Tree} }

// A watchedFile is what a node showed when its look became due.
type watchedFile struct {
	node  *node
	path  string
	shown fingerprint
}

// takeDue returns the files to look at now, and counts all.
func (w *watcher) takeDue() (due []watchedFile, watched int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	for n, f := range w.files {
		switch {
		case f.isLooking:
		case !w.wants(n):
			delete(w.files, n)
		case !f.due.After(now):
			f.isLooking = true
			due = append(due, watchedFile{n, n.path(), fingerprintOf(&n.info)})
		}
	}
	w.isRunning = len(w.files) > 0
	return due, len(w.files)
}

// skipUnchanged ends the looks at those files whose paths are found to hold them still, unchanged, and returns the others.
func (w *watcher) skipUnchanged(due []watchedFile, hashes *hashMemo) (others []watchedFile) {
	ctx, cancel := context.WithTimeout(w.life, briefWait)
	defer cancel()
	paths := make([]string, len(due))
	for i, f := range due {
		paths[i] = f.path
	}
	found := hashes.find(ctx, paths)
	for _, f := range due {
		if now, known := found[f.path]; known && now == f.shown {
			w.endLook(f.node, false)
		} else {
			others = append(others, f)
		}
	}
	return others
}

func (w *watcher) fingerprintAt(ctx context.Context, at string) (fingerprint, error) {
	info, err := w.client.Stat(ctx, at)
	return fingerprintOf(&info), err
}

func (w *watcher) look(n *node) {
	w.endLook(n, w.saver.follows(w.life, n, false) && w.saver.pages.showSize(w.life, n) == nil)
}

func (w *watcher) endLook(n *node, grew bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := w.files[n]
	if f.pause = nextWatchPause(f.pause); grew {
		f.pause = followInterval
	}
	f.due = time.Now().Add(f.pause)
	f.isLooking = false
}

func nextWatchPause(last time.Duration) time.Duration { return min(2*last, longestWatchPause) }

// A hashMemo finds the present fingerprints of many paths. It reads one again only if that of its directory has changed.
type hashMemo struct {
	read  func(ctx context.Context, at string) (fingerprint, error)
	known map[string]memoHash
}

// A memoHash is a path's, with the one that its directory had just before that was read.
type memoHash struct{ own, above fingerprint }

func newHashMemo(read func(context.Context, string) (fingerprint, error)) *hashMemo {
	return &hashMemo{read: read, known: map[string]memoHash{}}
}

// find leaves out the paths that it could not read. The root changes all the time, and is never read.
func (m *hashMemo) find(ctx context.Context, paths []string) map[string]fingerprint {
	levels := withDirectories(paths)
	found := make(map[string]fingerprint, len(paths))
	for _, level := range levels {
		var unknown []string
		for _, at := range level {
			above, hasAbove := found[path.Dir(at)]
			if memo, ok := m.known[at]; ok && hasAbove && memo.above == above {
				found[at] = memo.own
			} else {
				unknown = append(unknown, at)
			}
		}
		var reads errgroup.Group
		var mu sync.Mutex
		reads.SetLimit(maxLooks)
		for _, at := range unknown {
			reads.Go(func() error {
				own, err := m.read(ctx, at)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					found[at] = own
					m.known[at] = memoHash{own, found[path.Dir(at)]}
				}
				return nil
			})
		}
		_ = reads.Wait() // None fails.
	}
	return found
}

// withDirectories returns some paths and all directories above them but the root, each once, by depth.
func withDirectories(paths []string) (levels [][]string) {
	depths := map[string]int{"/": 0}
	var depthOf func(string) int
	depthOf = func(at string) int {
		depth, seen := depths[at]
		if !seen {
			depth = depthOf(path.Dir(at)) + 1
			depths[at] = depth
			if depth > len(levels) {
				levels = append(levels, nil)
			}
			levels[depth-1] = append(levels[depth-1], at)
		}
		return depth
	}
	for _, at := range paths {
		depthOf(at)
	}
	return levels
}

// trim forgets all, once most of it can only be about files that have been closed.
func (m *hashMemo) trim(watched int) {
	const pathsPerFile = 16
	if len(m.known) > pathsPerFile*watched {
		clear(m.known)
	}
}
