package tree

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
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// errImage means that an image and the layers after it do not add up to a checkpoint.
var errImage = errors.New("the tree's pages do not lead to the checkpoint")

// loadTree starts the ledger's tries, which must be empty, at the checkpoint that ends with a header.
func (t *Tree) loadTree(h *format.Header, name string) (*triestore.Version, error) {
	files := paging(t.db.Options, name)
	var isLoaded atomic.Bool
	files.Failed = func(err error) {
		if isLoaded.Load() {
			t.db.Fail(err)
		}
	}
	v, err := t.loadTreeIn(files, h)
	if errors.Is(err, ErrPages) || errors.Is(err, errImage) {
		cmp.Or(t.db.Options.Logger, slog.Default()).Warn("making the tree's pages anew", "error", err)
		if err := cmp.Or(t.Tries.Close(), files.Remove()); err != nil {
			return nil, err
		}
		t.Tries = triestore.Store{}
		clear(t.Usages)
		v, err = t.loadTreeIn(files, h)
	}
	if err != nil {
		return nil, err
	}
	isLoaded.Store(true)
	t.flusher.began = time.Now()
	t.Freeze()
	t.Flush(h.Number + 1)
	return v, nil
}

func (t *Tree) loadTreeIn(files triestore.Paging, h *format.Header) (*triestore.Version, error) {
	old, encoded, err := t.Tries.Open(files)
	if err != nil {
		return nil, err
	}
	note := imageNote{usages: t.Usages}
	if encoded != nil && codec.Decode(encoded, &note) != nil || note.size > h.Number+1 {
		return nil, errImage
	}
	// Some goroutines only wait for their children, and others for the disk.
	ld := &loader{tree: t, since: note.size, size: h.Number + 1, busy: make(chan struct{}, max(2*runtime.GOMAXPROCS(0), 32))}
	var roots [2]*merkle.Node
	if roots[layers.FilesRoot], err = ld.dir(layers.RootDir, h.Files, old[layers.FilesRoot]); err != nil {
		return nil, err
	}
	if roots[layers.RegistryRoot], err = ld.dir(layers.RegistryDir, h.Registry, old[layers.RegistryRoot]); err != nil {
		return nil, err
	}
	return t.Tries.Start(roots)
}

// A loader makes the tree of a checkpoint, on every core, of an earlier one's image and of the layers since.
// It reads nothing of a directory that has not changed, and all of the tree only if there is no image.
type loader struct {
	tree        *Tree
	since, size uint64        // of the two checkpoints
	busy        chan struct{} // a place for each goroutine
	mu          sync.Mutex    // for the tree's Usages
	// failure is a directory that could not be read, after which no more are tried. Pebble searches
	// a rotten block for its flipped bit at every read, and one block can hold hundreds of directories.
	failure atomic.Pointer[error]
}

// A dirPatch is a directory as some items, in order, on top of a trie of the image.
type dirPatch struct {
	base  triestore.Trie
	items []layers.Item
}

// dir inserts a directory, which the image may have as old.
func (ld *loader) dir(dir format.Stamp, want format.Hash, old triestore.Trie) (*merkle.Node, error) {
	if failure := ld.failure.Load(); failure != nil {
		return nil, *failure
	}
	patch, err := ld.read(dir, want, old)
	if errors.Is(err, store.ErrFullLayer) {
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
	n, err := ld.tree.Tries.Patch(room, patch.base, changes)
	switch {
	case err != nil:
		return nil, err
	case n.Hash() == want:
		return ld.tree.Tries.Insert(n), nil
	case patch.base != triestore.Trie{}:
		return nil, errImage
	}
	return nil, fmt.Errorf("directory %d does not match its hash", dir)
}

// wholeDir inserts a directory that takes only its subdirectories from the image.
func (ld *loader) wholeDir(dir format.Stamp, want format.Hash, old triestore.Trie) (*merkle.Node, error) {
	items, whole, err := ld.tree.db.ScanDir(dir, ld.size)
	if err != nil {
		ld.failure.Store(new(err))
		return nil, err
	}
	trie := layers.TrieBuilder{Part: func(items []layers.Item, depth int) (*merkle.Node, error) {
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
		return ld.tree.Tries.Insert(hashed(room.Build(leaves, depth))), nil
	}}
	if err := items(trie.Add); err != nil {
		return nil, err
	}
	ld.setUsage(dir, whole.Usage)
	switch n, err := trie.Finish(); {
	case err != nil:
		return nil, err
	case n.Hash() != want:
		return nil, fmt.Errorf("directory %d does not match its hash", dir)
	case n.IsStub(): // it had one part
		return n, nil
	default:
		return ld.tree.Tries.Insert(n), nil
	}
}

// hashed does that work before Insert takes its lock.
func hashed(n *merkle.Node) *merkle.Node {
	n.Hash()
	return n
}

// read also brings the directory's usage up to date. It fails with store.ErrFullLayer if the image is of no use.
func (ld *loader) read(dir format.Stamp, want format.Hash, old triestore.Trie) (dirPatch, error) {
	switch {
	case old.Hash() == want:
		return dirPatch{base: old}, nil
	case want == format.Hash{}:
		ld.setUsage(dir, layers.Usage{})
		return dirPatch{}, nil
	case old != triestore.Trie{}:
		items, stored, err := ld.tree.db.ReadChanges(dir, ld.since, ld.size)
		if err == nil {
			err = ld.addUsage(dir, old, items, stored)
		}
		return dirPatch{old, items}, err
	}
	return dirPatch{}, store.ErrFullLayer
}

func (ld *loader) setUsage(dir format.Stamp, u layers.Usage) {
	ld.mu.Lock()
	defer ld.mu.Unlock()
	ld.tree.Usages.Update(layers.Usages{dir: u})
}

func (ld *loader) addUsage(dir format.Stamp, old triestore.Trie, items []layers.Item, stored int) error {
	ld.mu.Lock()
	u := ld.tree.Usages[dir]
	ld.mu.Unlock()
	u.Stored += stored
	var record []byte
	for _, item := range items {
		before, err := ld.tree.Tries.Find(old, item.Tag)
		if err != nil {
			return err
		}
		if before.Found {
			record = layers.AppendRecord(record[:0], &before)
			u.Live -= layers.ItemBytes(record)
		}
		if len(item.Record) > 0 {
			u.Live += layers.ItemBytes(item.Record)
		}
	}
	ld.setUsage(dir, u)
	return nil
}

// changes returns those that some items make, once it has inserted the directories among them.
func (ld *loader) changes(room *merkle.Arena, items []layers.Item, old triestore.Trie) (_ []triestore.Change, err error) {
	var (
		changes = make([]triestore.Change, len(items))
		running sync.WaitGroup
		failed  sync.Mutex
	)
	for i, item := range items {
		c := &changes[i]
		c.Tag = item.Tag
		if len(item.Record) > 0 {
			c.Leaf = layers.ParseRecord(room, item.Tag, item.Record, nil)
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
	old, err := ld.tree.Tries.Find(parent, leaf.Tag())
	if err != nil {
		return nil, err
	}
	if state.EntryID(old.Value) != state.EntryID(value) {
		old = triestore.Leaf{}
	}
	children, err := ld.dir(state.EntryID(value), leaf.Children().Hash(), old.Children)
	return merkle.Dir(leaf.Tag(), value, children), err
}

// Load brings the checkpoint that ends with an epoch into the ledger's tries, which must be empty.
func (t *Tree) Load(e *epoch.Epoch, policy *state.Policy, tree string) error {
	s := &state.State{Policy: policy}
	var errs [2]error
	_, s.Vector, errs[0] = t.db.VectorBefore(e.Size())
	s.Tally, errs[1] = t.db.StoredTally(&e.Header)
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if s.Policy.Hash != e.Header.Policy || !e.Header.HasVector(s.Vector) || !e.Header.HasTally(s.Tally) {
		return errors.New("the policy, the vector or the tally does not match its header")
	}
	version, err := t.loadTree(&e.Header, tree)
	if err != nil {
		return err
	}
	e.State = s
	e.PinCount = s.Tally.Pins.Len()
	e.TreeBytes = t.Bytes()
	e.SetVersion(version)
	return nil
}
