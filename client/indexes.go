package client

import (
	"context"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// eachBlock visits the blocks of some contents, the root too, and needs no key. It asks for no
// index that is purged: that would wait for every node. One that is missing otherwise is an error.
func (c *Client) eachBlock(ctx context.Context, root format.Hash, levels uint8, visit func(format.Hash)) error {
	seen := map[rootAtLevel]bool{}
	var descend func(rootAtLevel) error
	descend = func(at rootAtLevel) error {
		visit(at.root)
		if at.levels < 2 || seen[at] || c.isPurged(at.root) {
			return nil
		}
		seen[at] = true
		block, err := c.bulk.Get(ctx, at.root)
		if err != nil {
			return err
		}
		c.activity.NoteVerified()
		var index format.Index
		if codec.Decode(block, &index) != nil {
			return nil // no reader gets past it either
		}
		for i := 0; err == nil && i < len(index.Children); i++ {
			err = descend(rootAtLevel{index.Children[i], at.levels - 1})
		}
		return err
	}
	return descend(rootAtLevel{root, levels})
}

// A writer can call any block an index of any height, so each height counts apart.
type rootAtLevel struct {
	root   format.Hash
	levels uint8
}
