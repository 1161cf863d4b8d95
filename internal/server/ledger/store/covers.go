package store

import (
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// Covers says which directories have got a full layer since the database was opened. No layer
// can expire until a full one lies above it, so pruning need not read the others. It is safe for concurrent use.
type Covers struct {
	mu    sync.Mutex
	byDir map[format.Stamp]sizeRange
}

type sizeRange struct{ least, most uint64 }

func (c *Covers) note(y Layer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, isKnown := c.byDir[y.Dir]
	if !isKnown {
		r.least = y.Size
	}
	c.byDir[y.Dir] = sizeRange{min(r.least, y.Size), max(r.most, y.Size)}
}

// Take returns, in order, the directories that may have got one of at most a size. It forgets those layers.
func (c *Covers) Take(upTo uint64) (dirs []format.Stamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for dir, r := range c.byDir {
		if r.least > upTo {
			continue
		}
		dirs = append(dirs, dir)
		if c.byDir[dir] = (sizeRange{upTo + 1, r.most}); r.most <= upTo {
			delete(c.byDir, dir)
		}
	}
	slices.Sort(dirs)
	return dirs
}
