package ledger

import (
	"cmp"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

func leavesOf(room *merkle.Arena, items []dirItem, from merkle.Source) []*merkle.Node {
	leaves := make([]*merkle.Node, len(items))
	for i := range items {
		leaves[i] = parseRecord(room, items[i].tag, items[i].record, from)
	}
	return leaves
}

func buildDir(room *merkle.Arena, dir format.Stamp, leaves []*merkle.Node, depth int, want format.Hash) (*merkle.Node, error) {
	n := room.Build(leaves, depth)
	if n.Hash() != want {
		return nil, fmt.Errorf("directory %d does not match its hash", dir)
	}
	return n, nil
}

// A loader plants the whole tree of a checkpoint, on every core.
type loader struct {
	ledger *Ledger
	size   uint64
	busy   chan struct{} // a place for each goroutine
	mu     sync.Mutex    // for the ledger's tallies
	// failure is a directory that could not be read, after which no more are tried. Pebble searches
	// a rotten block for its flipped bit at every read, and one block can hold hundreds of directories.
	failure atomic.Pointer[error]
}

func newLoader(l *Ledger, size uint64) *loader {
	return &loader{ledger: l, size: size, busy: make(chan struct{}, 2*runtime.GOMAXPROCS(0))} // some only wait for their children
}

func (ld *loader) dir(dir format.Stamp, want format.Hash) (*merkle.Node, error) {
	if failure := ld.failure.Load(); failure != nil {
		return nil, *failure
	}
	s, err := ld.ledger.readDir(dir, ld.size)
	if err != nil {
		ld.failure.Store(new(err))
		return nil, err
	}
	room := merkle.Borrow()
	defer room.Release()
	ld.mu.Lock()
	ld.ledger.dirUsages[dir] = s.dirUsage
	ld.mu.Unlock()
	leaves := leavesOf(room, s.items, nil)
	var (
		running sync.WaitGroup
		failed  sync.Mutex
	)
	for i, leaf := range leaves {
		if leaf.Children() == nil {
			continue
		}
		load := func() {
			value := new(merkle.Walk).Value(leaf)
			children, childErr := ld.dir(idOf(value), leaf.Children().Hash())
			leaves[i] = merkle.Dir(leaf.Tag(), value, children)
			failed.Lock()
			defer failed.Unlock()
			err = cmp.Or(err, childErr)
		}
		select {
		case ld.busy <- struct{}{}:
			running.Go(func() { load(); <-ld.busy })
		default:
			load()
		}
	}
	if running.Wait(); err != nil {
		return nil, err
	}
	n, err := buildDir(room, dir, leaves, 0, want)
	if err != nil {
		return nil, err
	}
	return ld.ledger.tries.Insert(n), nil
}
