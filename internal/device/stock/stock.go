// Package stock asks the nodes whether they hold the blocks of a file, and keeps those of an open upload from being freed.
// It has no key, and hands out no contents. All that it learns is the nodes' word, and they look for an update's blocks themselves.
package stock

import (
	"context"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A Client is what this package needs of one.
type Client interface {
	Nodes() Nodes
	KnownPolicy() *state.Policy // may be nil
	// Index fetches a block that lists others.
	Index(context.Context, format.Hash) ([]byte, error)
	// NoteVerified tells whoever limits the servers' silence that they have answered.
	NoteVerified()
}

// Nodes is the part of blockrpc.Client that moves no block.
type Nodes interface {
	Missing(context.Context, []format.Hash) ([]format.Hash, error)
	Unsound(context.Context, []format.Hash) ([]format.Hash, error)
}

// EachBlock visits the blocks of some contents, the root too, and needs no key. It asks for no
// index that is purged: that would wait for every node. One that is missing otherwise is an error.
func EachBlock(ctx context.Context, c Client, root format.Hash, levels uint8, visit func(format.Hash)) error {
	seen := map[rootAtLevel]bool{}
	var descend func(rootAtLevel) error
	descend = func(at rootAtLevel) error {
		visit(at.root)
		if p := c.KnownPolicy(); at.levels < 2 || seen[at] || p != nil && p.IsPurged(at.root) {
			return nil
		}
		seen[at] = true
		block, err := c.Index(ctx, at.root)
		if err != nil {
			return err
		}
		c.NoteVerified()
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
