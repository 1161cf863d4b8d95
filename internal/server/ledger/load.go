package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/triestore"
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

// errImage means that an image and the layers after it do not add up to a checkpoint.
var errImage = errors.New("the tree's pages do not lead to the checkpoint")

// loadTree starts the ledger's tries, which must be empty, at the checkpoint that ends with a header.
func (t *Tree) loadTree(h *format.Header, name string) (*triestore.Version, error) {
	files := paging(t.db.options, name)
	var isLoaded atomic.Bool
	files.Failed = func(err error) {
		if isLoaded.Load() {
			t.db.fail(err)
		}
	}
	v, err := t.loadTreeIn(files, h)
	if errors.Is(err, ErrPages) || errors.Is(err, errImage) {
		cmp.Or(t.db.options.Logger, slog.Default()).Warn("making the tree's pages anew", "error", err)
		if err := cmp.Or(t.tries.Close(), files.Remove()); err != nil {
			return nil, err
		}
		t.tries = triestore.Store{}
		clear(t.dirUsages)
		v, err = t.loadTreeIn(files, h)
	}
	if err != nil {
		return nil, err
	}
	isLoaded.Store(true)
	t.flusher.began = time.Now()
	t.freezeTree()
	t.flushTree(h.Number + 1)
	return v, nil
}

func (t *Tree) loadTreeIn(files triestore.Paging, h *format.Header) (*triestore.Version, error) {
	old, encoded, err := t.tries.Open(files)
	if err != nil {
		return nil, err
	}
	note := imageNote{usages: t.dirUsages}
	if encoded != nil && codec.Decode(encoded, &note) != nil || note.size > h.Number+1 {
		return nil, errImage
	}
	// Some goroutines only wait for their children, and others for the disk.
	ld := &loader{tree: t, since: note.size, size: h.Number + 1, busy: make(chan struct{}, max(2*runtime.GOMAXPROCS(0), 32))}
	var roots [2]*merkle.Node
	if roots[filesRoot], err = ld.dir(rootDir, h.Files, old[filesRoot]); err != nil {
		return nil, err
	}
	if roots[registryRoot], err = ld.dir(registryDir, h.Registry, old[registryRoot]); err != nil {
		return nil, err
	}
	return t.tries.Start(roots)
}

// A loader makes the tree of a checkpoint, on every core, of an earlier one's image and of the layers since.
// It reads nothing of a directory that has not changed, and all of the tree only if there is no image.
type loader struct {
	tree        *Tree
	since, size uint64        // of the two checkpoints
	busy        chan struct{} // a place for each goroutine
	mu          sync.Mutex    // for the tree's dirUsages
	// failure is a directory that could not be read, after which no more are tried. Pebble searches
	// a rotten block for its flipped bit at every read, and one block can hold hundreds of directories.
	failure atomic.Pointer[error]
}

// A dirPatch is a directory as some items, in order, on top of a trie of the image.
type dirPatch struct {
	base  triestore.Trie
	items []dirItem
}

// dir inserts a directory, which the image may have as old.
func (ld *loader) dir(dir format.Stamp, want format.Hash, old triestore.Trie) (*merkle.Node, error) {
	if failure := ld.failure.Load(); failure != nil {
		return nil, *failure
	}
	patch, err := ld.read(dir, want, old)
	if errors.Is(err, errFullLayer) {
		return ld.wholeDir(dir, want, old)
	}
	if err != nil {
		ld.failure.Store(new(err))
		return nil, err
	}
	room := merkle.Borrow()
	defer room.Release()
	changes, err := ld.changes(room, patch.items, old)
	if err != nil {
		return nil, err
	}
	n, err := ld.tree.tries.Patch(room, patch.base, changes)
	switch {
	case err != nil:
		return nil, err
	case n.Hash() == want:
		return ld.tree.tries.Insert(n), nil
	case patch.base != triestore.Trie{}:
		return nil, errImage
	}
	return nil, fmt.Errorf("directory %d does not match its hash", dir)
}

// wholeDir inserts a directory that takes only its subdirectories from the image.
func (ld *loader) wholeDir(dir format.Stamp, want format.Hash, old triestore.Trie) (*merkle.Node, error) {
	items, whole, err := ld.tree.db.scanDir(dir, ld.size)
	if err != nil {
		ld.failure.Store(new(err))
		return nil, err
	}
	trie := trieBuilder{part: func(items []dirItem, depth int) (*merkle.Node, error) {
		room := merkle.Borrow()
		defer room.Release()
		changes, err := ld.changes(room, items, old)
		if err != nil {
			return nil, err
		}
		leaves := make([]*merkle.Node, len(changes))
		for i := range changes {
			leaves[i] = changes[i].Leaf
		}
		return ld.tree.tries.Insert(hashed(room.Build(leaves, depth))), nil
	}}
	if err := items(trie.add); err != nil {
		return nil, err
	}
	ld.setUsage(dir, whole.dirUsage)
	switch n, err := trie.finish(); {
	case err != nil:
		return nil, err
	case n.Hash() != want:
		return nil, fmt.Errorf("directory %d does not match its hash", dir)
	case n.IsStub(): // it had one part
		return n, nil
	default:
		return ld.tree.tries.Insert(n), nil
	}
}

// hashed does that work before Insert takes its lock.
func hashed(n *merkle.Node) *merkle.Node {
	n.Hash()
	return n
}

// read also brings the directory's usage up to date. It fails with errFullLayer if the image is of no use.
func (ld *loader) read(dir format.Stamp, want format.Hash, old triestore.Trie) (dirPatch, error) {
	switch {
	case old.Hash() == want:
		return dirPatch{base: old}, nil
	case want == format.Hash{}:
		ld.setUsage(dir, dirUsage{})
		return dirPatch{}, nil
	case old != triestore.Trie{}:
		items, stored, err := ld.tree.db.readChanges(dir, ld.since, ld.size)
		if err == nil {
			err = ld.addUsage(dir, old, items, stored)
		}
		return dirPatch{old, items}, err
	}
	return dirPatch{}, errFullLayer
}

func (ld *loader) setUsage(dir format.Stamp, u dirUsage) {
	ld.mu.Lock()
	defer ld.mu.Unlock()
	ld.tree.dirUsages.update(dirUsages{dir: u})
}

func (ld *loader) addUsage(dir format.Stamp, old triestore.Trie, items []dirItem, stored int) error {
	ld.mu.Lock()
	u := ld.tree.dirUsages[dir]
	ld.mu.Unlock()
	u.stored += stored
	var record []byte
	for _, item := range items {
		before, err := ld.tree.tries.Find(old, item.tag)
		if err != nil {
			return err
		}
		if before.Found {
			record = appendRecord(record[:0], &before)
			u.live -= itemBytes(record)
		}
		if len(item.record) > 0 {
			u.live += itemBytes(item.record)
		}
	}
	ld.setUsage(dir, u)
	return nil
}

// changes returns those that some items make, once it has inserted the directories among them.
func (ld *loader) changes(room *merkle.Arena, items []dirItem, old triestore.Trie) (_ []triestore.Change, err error) {
	var (
		changes = make([]triestore.Change, len(items))
		running sync.WaitGroup
		failed  sync.Mutex
	)
	for i, item := range items {
		c := &changes[i]
		c.Tag = item.tag
		if len(item.record) > 0 {
			c.Leaf = parseRecord(room, item.tag, item.record, nil)
		}
		if c.Leaf == nil || !c.Leaf.IsDir() {
			continue
		}
		load := func() {
			leaf, childErr := ld.subdir(c.Leaf, old)
			c.Leaf = leaf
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
	running.Wait()
	return changes, err
}

// subdir returns a directory's leaf, with its children inserted. The image may have it in a parent.
func (ld *loader) subdir(leaf *merkle.Node, parent triestore.Trie) (*merkle.Node, error) {
	value := new(merkle.Walk).Value(leaf)
	old, err := ld.tree.tries.Find(parent, leaf.Tag())
	if err != nil {
		return nil, err
	}
	if idOf(old.Value) != idOf(value) {
		old = triestore.Leaf{}
	}
	children, err := ld.dir(idOf(value), leaf.Children().Hash(), old.Children)
	return merkle.Dir(leaf.Tag(), value, children), err
}
