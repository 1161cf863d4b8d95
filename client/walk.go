package client

import (
	"context"
	"crypto/sha256"
	"path"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
)

// These reads are for a caller, such as a mount, that goes through a tree one name at a time. They are fresh, but
// ask for a lease at once, and fetch whole subtrees under it. A directory's Tree may be unknown or old. Changes that this client
// sends under an exclusive lease show in them only once their update has returned, so whoever defers those must remember them.

// Visit is [Client.Probe] for a caller that walks a tree. A directory's Tree may be old.
func (c *Client) Visit(ctx context.Context, at string, fetch bool) (Info, error) {
	a, err := c.walker(false).probe(ctx, at, fetch)
	return a.stat(at, err)
}

// ProbeIn is [Client.Visit] that also describes the directory that holds path, as it was at the same moment.
// That takes no further round trip. dir is set even with ErrNotExist, unless the directory is missing too.
// Its Tree and its times may be unknown or old.
func (c *Client) ProbeIn(ctx context.Context, at string, fetch bool) (dir, info Info, err error) {
	a, err := c.walker(true).probe(ctx, at, fetch)
	if err == nil && a.dir != nil && a.dir.refusal() == nil {
		dir = a.dir.entry()
	}
	info, err = a.stat(at, err)
	return dir, info, err
}

// dirOf makes an answer of what a reading's second query has found: the directory that holds the first one's path.
func (c *Client) dirOf(at string, located *place, reading *device.ReadResult) *answer {
	tags := located.tags[:len(located.tags)-1]
	zone := located.zone
	if located.depth > 0 && located.depth == len(tags) {
		zone = located.outer[len(located.outer)-1] // A directory's own entry is outside of its rule.
	}
	d := decoder{c, reading.Policy, zone, reading.Size, nil}
	return &answer{Answer: &reading.Found[1], decoder: d, name: path.Base(path.Dir(at)), tags: tags}
}

// ListWithDir is [Client.List] for a caller that walks a tree. It calls each until that returns false, and also
// describes the directory that was listed. The Tree of any directory, and a subdirectory's times and Links, may be old.
func (c *Client) ListWithDir(ctx context.Context, at string, each func(Info) bool) (dir Info, err error) {
	dir, err = c.walker(false).list(ctx, at, each)
	return dir, fail("list", at, err)
}

// IsLeased reports whether a lease covers a path now, so that walking there costs others nothing more.
func (c *Client) IsLeased(at string) bool {
	located, ok := c.locateOffline(at)
	return ok && c.device.IsLeased(located.tags)
}

// IsCached reports whether a file's first block, which is all of a small one, is in memory.
func (c *Client) IsCached(info *Info) bool { return c.cache.Peek(info.ref.Root) != nil }

// Prefetch brings a file's first block into the cache.
func (c *Client) Prefetch(ctx context.Context, info *Info) error {
	f := File{client: c, path: info.Name, info: *info}
	err := f.regular()
	if err == nil && info.ref.Levels > 0 {
		_, err = f.source(keepBlocks).Block(ctx, info.ref.Root, 0, nil)
	}
	return fail("read", f.path, err)
}

// unknownTree is no directory's hash.
var unknownTree = [32]byte{1}

// walkedMemo is where the cache keeps the entries that leases knew, as the servers have them.
var walkedMemo = format.Hash(sha256.Sum256([]byte("forkguard: walked entries")))

func (c *Client) walker(withDir bool) *View {
	if !c.hasWalked.Load() && !c.hasWalked.Swap(true) {
		c.device.LoadWalked(c.cache.Memo(walkedMemo))
	}
	return &View{client: c, walks: true, withDir: withDir}
}

// keepWalked leaves the entries that are known to the next client on this home. The device is closed.
func (c *Client) keepWalked() {
	if !c.hasWalked.Load() {
		return
	}
	if dump := c.device.DumpWalked(); dump != nil {
		c.cache.PutMemo(walkedMemo, dump)
	}
}
