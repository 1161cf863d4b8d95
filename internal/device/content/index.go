package content

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// An index hides one of two layouts. If all of its children are plain, it has a record for each block that it names.
// Otherwise it has a list of parts, which refer to its blocks by number, and is encrypted beside this label.
var partsLabel = []byte("parts")

func plainLayout(children []part) codec.Func {
	return func(c *codec.Coder) {
		for i := range children {
			c.Fixed(children[i].Key[:])
			c.Fixed(children[i].Digest[:])
			codec.Uint(c, &children[i].Size)
		}
	}
}

func partsLayout(children *[]part, blocks []format.Hash) codec.Func {
	codePart := func(c *codec.Coder, p *part) {
		codec.Uint(c, &p.form)
		if codec.Uint(c, &p.Size); p.form == hole {
			return
		}
		var number uint16
		if !c.Reading() {
			number = uint16(slices.Index(blocks, p.Root))
		}
		if codec.Uint(c, &number); int(number) >= len(blocks) {
			c.Fail("no such block")
			return
		}
		if p.Root = blocks[number]; p.form == sliced {
			codec.Uint(c, &p.leafSize)
			p.keys.Code(c)
			return
		}
		c.Fixed(p.Key[:])
		c.Fixed(p.Digest[:])
	}
	return func(c *codec.Coder) { codec.Each(c, children, maxChildren, codePart) }
}

func encryptIndex(children []part) (Ref, []byte) {
	ref := Ref{Levels: children[0].Levels + 1, Key: secret.NewBlockKey()}
	allPlain := !slices.ContainsFunc(children, func(p part) bool { return p.form != plain })
	var index format.Index
	for _, child := range children {
		ref.Size += child.Size
		if allPlain || child.form != hole && !slices.Contains(index.Children, child.Root) {
			index.Children = append(index.Children, child.Root)
		}
	}
	if allPlain {
		index.Secret = ref.Key.Encrypt(codec.Encode(plainLayout(children)))
	} else {
		index.Secret = ref.Key.EncryptInto(nil, codec.Encode(partsLayout(&children, index.Children)), partsLabel)
	}
	block := codec.Encode(&index)
	ref.Root = format.BlockHash(block)
	return ref, block
}

// decryptIndex returns the children of r. They are not empty and add up to r's
// size, so no index can make a reader do more work than the bytes it asks for.
func (r *Ref) decryptIndex(block []byte) ([]part, error) {
	children, ok := r.decodeChildren(block)
	if !ok {
		return nil, garbled("an index of the file")
	}
	left := r.Size
	for i := range children {
		child := &children[i]
		child.Levels = r.Levels - 1
		if child.check() != nil || child.Size > left {
			return nil, garbled("a size in an index of the file")
		}
		left -= child.Size
	}
	if left > 0 {
		return nil, garbled("a short index of the file")
	}
	return children, nil
}

func (r *Ref) decodeChildren(block []byte) (children []part, ok bool) {
	var index format.Index
	if codec.Decode(block, &index) != nil {
		return nil, false
	}
	if r.Levels == 2 {
		if text, err := r.Key.DecryptLabelled(nil, index.Secret, partsLabel); err == nil {
			err = codec.Decode(text, partsLayout(&children, index.Children))
			return children, err == nil
		}
	}
	children = make([]part, len(index.Children))
	for i := range children {
		children[i].Root = index.Children[i]
	}
	text, err := r.Key.Decrypt(index.Secret)
	return children, err == nil && codec.Decode(text, plainLayout(children)) == nil
}

// children fetches those of an index.
func (p *placed) children(ctx context.Context, from Source) ([]placed, error) {
	block, err := from.Block(ctx, p.Root, 0, nil)
	if err != nil {
		return nil, err
	}
	parts, err := p.decryptIndex(block)
	children, start := make([]placed, len(parts)), p.start
	for i := range parts {
		children[i] = placed{parts[i], start}
		start += parts[i].Size
	}
	return children, err
}

// A tree builds the indexes above a file's parts, which come in order. It keeps one unfinished index for each level.
type tree struct {
	fanout int
	store  func(Ref, []byte) error
	open   [maxLevels + 1][]placed // by the level of the children
	size   uint64
}

// add takes a part of any level: an index is one that the servers have already, with all below it.
func (t *tree) add(p part) error {
	if err := t.finishBelow(p.Levels); err != nil {
		return err
	}
	start := t.size
	t.size += p.Size
	if leaves := t.open[1]; p.form == hole && len(leaves) > 0 && leaves[len(leaves)-1].form == hole {
		leaves[len(leaves)-1].Size += p.Size
		return nil
	}
	return t.push(placed{p, start})
}

// push splits an index in the middle, so that both halves have room for the next edit.
func (t *tree) push(p placed) error {
	t.open[p.Levels] = append(t.open[p.Levels], p)
	open := t.open[p.Levels]
	if len(open) < 2*t.fanout {
		return nil
	}
	var leavesEnd uint64
	for i := range open {
		if i >= t.fanout && open[i].start >= leavesEnd || i == maxChildren-1 {
			return t.finish(p.Levels, i)
		}
		if open[i].form == sliced {
			_, end := open[i].leafSpan()
			leavesEnd = max(leavesEnd, end)
		}
	}
	return nil
}

// finish makes an index of the first children of a level.
func (t *tree) finish(level uint8, count int) error {
	if level == maxLevels {
		return garbled("a file of too many levels")
	}
	children := make([]part, count)
	for i := range children {
		children[i] = t.open[level][i].part
	}
	start := t.open[level][0].start
	t.open[level] = slices.Delete(t.open[level], 0, count)
	ref, block := encryptIndex(children)
	if err := t.store(ref, block); err != nil {
		return err
	}
	return t.push(placed{part{Ref: ref}, start})
}

func (t *tree) finishBelow(top uint8) error {
	for level := uint8(1); level < top; level++ {
		if count := len(t.open[level]); count > 0 {
			if err := t.finish(level, count); err != nil {
				return err
			}
		}
	}
	return nil
}

// root finishes the tree, which has at least one part. An index at the root is always a new one: a purge
// erases the root of a version, and so that must not lie within another.
func (t *tree) root() (Ref, error) {
	for level := uint8(1); ; level++ {
		if err := t.finishBelow(level); err != nil {
			return Ref{}, err
		}
		open := t.open[level]
		if slices.ContainsFunc(t.open[level+1:], func(above []placed) bool { return len(above) > 0 }) {
			continue
		}
		if level == 1 && len(open) == 1 && open[0].form == plain {
			return open[0].Ref, nil
		}
		if err := t.finish(level, len(open)); err != nil {
			return Ref{}, err
		}
		return t.open[level+1][0].Ref, nil
	}
}
