package layers

import (
	"fmt"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// One directory can be larger than a node's memory. So whatever loads, gives, takes or checks all
// of one has its items go by in order, and holds only a range of them at a time.

// FlipBit moves a tag to the other side, at a depth of a trie.
func FlipBit(tag *format.Tag, depth int) { tag[depth/8] ^= 0x80 >> (depth % 8) }

// BuiltAtOnce is how many leaves a part of a TrieBuilder has at most.
const BuiltAtOnce = 4096

// A TrieBuilder makes a directory's trie of items that come in order, one part after another.
type TrieBuilder struct {
	// Part returns a stub for the trie of some items at a depth. It must not keep them.
	Part func(items []Item, depth int) (*merkle.Node, error)

	items  []Item         // of the open part
	prefix format.Tag     // its first len(lefts) bits lead there
	lefts  []*merkle.Node // the finished half, wherever that way turns right
	last   format.Tag
	count  int
}

// Add fails with ErrMalformed unless the item can come next in a directory.
func (b *TrieBuilder) Add(item Item) error {
	if len(item.Record) == 0 || b.count > 0 && CompareTags(&b.last, &item.Tag) >= 0 {
		return ErrMalformed
	}
	b.last = item.Tag
	b.count++
	return b.place(item)
}

func (b *TrieBuilder) place(item Item) error {
	for !HasPrefix(item.Tag, b.prefix, len(b.lefts)) {
		if _, err := b.closePart(); err != nil {
			return err
		}
	}
	b.items = append(b.items, item)
	if len(b.items) <= BuiltAtOnce {
		return nil
	}
	tooMany := b.items
	b.items = nil
	b.lefts = append(b.lefts, nil)
	return ScanOf(tooMany)(b.place)
}

// closePart opens the next part, and returns the largest trie that is finished by that.
func (b *TrieBuilder) closePart() (*merkle.Node, error) {
	n, err := b.Part(b.items, len(b.lefts))
	if err != nil {
		return nil, err
	}
	b.items = b.items[:0]
	for depth := len(b.lefts) - 1; depth >= 0; depth-- {
		FlipBit(&b.prefix, depth)
		if TagBit(&b.prefix, depth) == 1 {
			b.lefts[depth] = n
			break
		}
		n = merkle.Branch(b.lefts[depth], n)
		b.lefts = b.lefts[:depth]
	}
	return n, nil
}

// Finish returns the whole trie.
func (b *TrieBuilder) Finish() (*merkle.Node, error) {
	for {
		if n, err := b.closePart(); err != nil || len(b.lefts) == 0 {
			return n, err
		}
	}
}

// A Checker hashes the items that are said to be a directory's, and keeps only its subdirectories.
type Checker struct {
	trie    TrieBuilder
	Subdirs []Item
}

// NewChecker returns one that has seen no item.
func NewChecker() *Checker { return &Checker{trie: TrieBuilder{Part: hashPart}} }

func hashPart(items []Item, depth int) (*merkle.Node, error) {
	room := merkle.Borrow()
	defer room.Release()
	return merkle.Stub(room.Build(LeavesOf(room, items, nil), depth).Hash(), nil, 0), nil
}

// Add takes the next item, and fails if that is out of order.
func (c *Checker) Add(item Item) error {
	c.Subdirs = AppendIfDir(c.Subdirs, item)
	return c.trie.Add(item)
}

// AppendIfDir appends a copy of an item that is a directory.
func AppendIfDir(subdirs []Item, item Item) []Item {
	if len(item.Record) > 0 && item.Record[0] == dirRecord {
		return append(subdirs, item.Clone())
	}
	return subdirs
}

// Count returns how many items have been added.
func (c *Checker) Count() int { return c.trie.count }

// Matches ends the check. An empty directory matches nothing.
func (c *Checker) Matches(want format.Hash) bool {
	n, err := c.trie.Finish()
	return err == nil && c.trie.count > 0 && n.Hash() == want
}

// LeavesOf returns those in some items. The children of a directory are a stub with a source.
func LeavesOf(room *merkle.Arena, items []Item, from merkle.Source) []*merkle.Node {
	leaves := make([]*merkle.Node, len(items))
	for i := range items {
		leaves[i] = ParseRecord(room, items[i].Tag, items[i].Record, from)
	}
	return leaves
}

// BuildDir returns the trie of some leaves at a depth, and fails unless it has the wanted hash.
func BuildDir(room *merkle.Arena, dir format.Stamp, leaves []*merkle.Node, depth int, want format.Hash) (*merkle.Node, error) {
	n := room.Build(leaves, depth)
	if n.Hash() != want {
		return nil, fmt.Errorf("directory %d does not match its hash", dir)
	}
	return n, nil
}
