package client

import (
	"cmp"
	"context"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/stock"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// Package blockrpc only carries blocks. These two methods are the only ones that take bytes from it, and they take only
// what has been checked against the name that they asked for.

// getBlock is blockrpc.Client.GetSized.
func (c *Client) getBlock(ctx context.Context, h format.Hash, size int, loan *bufpool.Buffers) ([]byte, error) {
	got, err := c.bulk.GetSized(ctx, h, size, loan)
	if block, ok := got.Block(h); ok && err == nil {
		return block, nil
	}
	return nil, cmp.Or(err, blockrpc.ErrCorrupt)
}

// getExcerpt is blockrpc.Client.GetExcerpt.
func (c *Client) getExcerpt(ctx context.Context, h format.Hash, run format.SegmentRun) (format.Excerpt, error) {
	got, err := c.bulk.GetExcerpt(ctx, h, run)
	if excerpt, ok := got.Excerpt(h, run); ok && err == nil {
		return excerpt, nil
	}
	return format.Excerpt{}, cmp.Or(err, blockrpc.ErrCorrupt)
}

// Stored reports whether the servers say that they hold every block of the file
// intact. Unlike Verify, it fetches only the small blocks that list a large file's others.
func (f *File) Stored(ctx context.Context) (bool, error) {
	if f.info.ref.Levels == 0 {
		return true, nil
	}
	if err := f.sendUnsent(ctx); err != nil {
		return false, fail("check", f.path, err)
	}
	stored, err := stock.Stored(ctx, stockClient{f.client}, f.stock(keepBlocks))
	return stored, fail("check", f.path, err)
}

// Lacking is [File.Stored] for many files at once: it says for each whether the servers lack any of it.
// Servers that keep a single copy of each block also read it, to see that it is intact. Of the
// files that are one block, they do so only for 512, picked at random.
func (c *Client) Lacking(ctx context.Context, files []*Info) ([]bool, error) {
	stocks := mapped(files, func(info **Info) stock.File {
		return (&File{client: c, path: (*info).Name, info: **info}).stock(keepMemos)
	})
	isLacking, err := stock.Lacking(ctx, stockClient{c}, stocks)
	return isLacking, fail("check", "", err)
}

func (f *File) stock(c caching) stock.File {
	ref := &f.info.ref
	index := func(ctx context.Context, h format.Hash) ([]byte, error) { return f.source(c).Block(ctx, h, 0, nil) }
	return stock.File{Root: ref.Root, Levels: ref.Levels, Size: ref.Size, Index: index}
}

// keepAlive lasts until it is stopped.
func (c *Client) keepAlive(ctx context.Context) *stock.KeepAlive {
	return stock.NewKeepAlive(ctx, stockClient{c})
}

// A stockClient is a Client as package stock sees it.
type stockClient struct{ c *Client }

func (s stockClient) Nodes() stock.Nodes         { return s.c.bulk }
func (s stockClient) KnownPolicy() *state.Policy { return s.c.device.KnownPolicy() }
func (s stockClient) NoteVerified()              { s.c.activity.NoteVerified() }

func (s stockClient) Index(ctx context.Context, h format.Hash) ([]byte, error) {
	return s.c.getBlock(ctx, h, 0, nil)
}
