package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// An Edit is a new version of a file, told by how it differs from the old.
type Edit = content.Edit

// An Extent is the bytes of a file from Start up to End.
type Extent = content.Extent

// maxCachedEdit is how many bytes of one edit's new blocks stay in memory.
const maxCachedEdit = 8 << 20

// Rewrite is [Client.Upload] for a new version of f, to be written at path. Of
// a large file it reads and sends only the segments of 16 KB that the edit touches, and
// holes take no room. Those of a small edit are sent with its update.
// While there is any quota, a file that has had many edits may send a block of about 1 MB once, and 64 KB for each later edit of that.
func (f *File) Rewrite(ctx context.Context, path string, e Edit) (*Content, error) {
	if f.client.KnowsOfQuotas() {
		return f.rewrite(ctx, path, e, sliceWithinQuota)
	}
	return f.rewrite(ctx, path, e, sliceFreely)
}

func (f *File) rewrite(ctx context.Context, path string, e Edit, s slicing) (*Content, error) {
	c := f.client
	place, err := c.locate(ctx, path)
	if err == nil {
		err = f.sendUnsent(ctx)
	}
	if err != nil {
		return nil, fail("upload", path, err)
	}
	base := func(ctx context.Context) (content.Base, error) {
		at, err := c.locateConfirmed(ctx, path)
		if err != nil {
			return content.Base{}, err
		}
		base := f.base(path, at.zone)
		base.WholeLeaves, base.IsCounted = s == sliceNothing, s == sliceWithinQuota
		return base, nil
	}
	alive := c.keepAlive(ctx)
	defer alive.Stop()
	unsent := new(unsentBlocks)
	var made atomic.Int64
	put := func(ctx context.Context, h format.Hash, block []byte, loan *bufpool.Buffers) error {
		if made.Add(int64(len(block))) > maxCachedEdit {
			return c.putBlock(ctx, h, block, loan)
		}
		if loan != nil {
			block = bytes.Clone(block)
		}
		if !unsent.take(h, block) {
			if err := c.putBlock(ctx, h, block, nil); err != nil {
				return err
			}
		}
		c.cache.Remember(h, block) // The next edit is likely to need it.
		return nil
	}
	ref, block, err := c.writer.Noting(alive.Add).Through(put).Rewrite(ctx, base, content.NewReader(f.info.ref, f.source(keepBlocks)), e)
	if err != nil {
		return nil, fail("upload", path, err)
	}
	edited := &Content{ref: ref, block: block, unsent: unsent, uploadedFor: new(originAt(place.tags))}
	if s == sliceFreely {
		edited.savedAs = new(atomic.Pointer[Content])
	}
	return edited, nil
}

// Seal is [Client.Upload] for up to 768 KB that waits for no server: the bytes
// are sent with their update. They go into the cache too, for [Client.OpenCached].
func (c *Client) Seal(ctx context.Context, path string, data []byte) (*Content, error) {
	place, err := c.locate(ctx, path)
	if err != nil {
		return nil, fail("upload", path, err)
	}
	ref, block, err := content.EncryptLeaf(data)
	if err != nil {
		return nil, fail("upload", path, because(ErrInvalid, "%v", err))
	}
	if block != nil {
		c.cache.Put(ref.Root, block)
	}
	return &Content{ref: ref, block: block, uploadedFor: new(originAt(place.tags))}, nil
}

// OpenCached is [Client.OpenInfo] that also reports whether the whole file is in
// memory, where it then stays, so that reading it will ask no server.
func (c *Client) OpenCached(info Info) (f *File, cached bool) {
	f = c.OpenInfo(info)
	f.block = c.cache.Peek(info.ref.Root)
	return f, f.block != nil && info.ref.Levels == 1
}

// WithContent returns i as it is once n has been written to the file, so that
// [Client.OpenInfo] can read that version back. Version becomes 0.
func (i Info) WithContent(n *Content) Info {
	if n.savedAs != nil {
		n = cmp.Or(n.savedAs.Load(), n)
	}
	i.Size = n.Size()
	i.Tree = n.ref.Root
	i.Version = 0
	i.ref = n.ref
	i.unsent = n.unsent
	i.keyIsWrapped = false
	i.generation = nil
	i.isOwnWrite = true
	if n.uploadedFor != nil {
		i.uploadedFor = *n.uploadedFor
	}
	return i
}

// MayWrite fails with ErrPermission if the policy does not let this device
// change the entry at path, or with [ErrKeptBack]. It asks the servers only before it refuses.
func (c *Client) MayWrite(ctx context.Context, path string) error {
	policy, me, err := c.device.Policy(ctx)
	check := func(p *state.Policy) error {
		at, err := c.keys.locate(ctx, p, path)
		if err != nil {
			return err
		}
		if !p.MayWrite(me, p.Rule(at.tags[:max(0, len(at.tags)-1)])) {
			return ErrPermission
		}
		if err := c.keys.token.checkWrite(p, at.tags); err != nil {
			return err
		}
		return c.keys.checkEscrows(ctx, at)
	}
	if err == nil && check(policy) != nil {
		err = c.withFreshPolicy(ctx, check)
	}
	return fail("write", path, err)
}

// MayRemove is MayWrite that also fails with ErrPinned.
func (c *Client) MayRemove(ctx context.Context, path string) error {
	if err := c.MayWrite(ctx, path); err != nil {
		return err
	}
	check := func(p *state.Policy) error {
		at, err := c.keys.locate(ctx, p, path)
		if err == nil && p.Immovable(at.tags) {
			return ErrPinned
		}
		return err
	}
	if c.withPolicy(ctx, check) == nil {
		return nil
	}
	return fail("remove", path, c.withFreshPolicy(ctx, check))
}

// MayWriteLinked is MayWrite for a file with several names, at each of which the device
// needs the right to write. If any rule withholds that, it has a change rehearsed.
func (c *Client) MayWriteLinked(ctx context.Context, path string) error {
	if err := c.MayWrite(ctx, path); err != nil {
		return err
	}
	policy, me, err := c.device.Policy(ctx)
	if err != nil {
		return fail("write", path, err)
	}
	mayLeaveToken := c.keys.token != nil && !c.keys.token.grant.Confined // no link leaves its zone
	forbids := func(r format.Rule) bool { return !r.Removed && !policy.MayWrite(me, &r) }
	if !slices.ContainsFunc(policy.Rules, forbids) && !mayLeaveToken {
		return nil
	}
	touch := SetAttr(path, Attr{})
	change, err := c.keys.seal(ctx, policy, &touch)
	if err != nil {
		return fail("write", path, err)
	}
	if c.keys.token != nil {
		return fail("write", path, c.tryInVain(ctx, change))
	}
	update := format.Update{KeyVersion: policy.KeyVersion, Changes: []format.Change{change}}
	query := format.Query{Kind: format.DryRun, Update: update, Stamp: format.NewStamp(me, 1, 0)}
	reading, err := c.device.Read(ctx, device.ReadRequest{Queries: []format.Query{query}})
	if err == nil && reading.Found[0].DryRunResult.Status == format.Denied {
		err = ErrPermission
	}
	return fail("write", path, err)
}

// tryInVain stands in for a rehearsal, which nodes refuse to a job. It sends a change of an entry
// that exists, with a condition after it that cannot hold, and returns ErrPermission if that is not reached.
func (c *Client) tryInVain(ctx context.Context, change format.Change) error {
	never := format.Change{Action: format.Check, Path: change.Path, If: format.IfAbsent}
	update, err := c.device.Submit(ctx, func(*state.Policy) (device.Draft, error) {
		return device.Draft{Changes: []format.Change{change, never}}, nil
	})
	if err != nil {
		return err
	}
	saved, err := update.Wait(ctx)
	if err == nil && saved.Result.Status == format.Denied {
		return ErrPermission
	}
	return err
}

// OpenContent returns the version of a file that writing n to it makes. It can be
// read even before an update has carried n's bytes to the servers.
func (c *Client) OpenContent(info Info, n *Content) *File {
	f := c.OpenInfo(info.WithContent(n))
	f.block = n.block
	return f
}

// Permits reports whether the policy that this device knows would let it make any
// change to the entries at some paths, a move between them included. It is false
// if they are under different rules, or if one is or holds a directory with a rule or a quota.
// It is also false for ten minutes after a quota has refused an update.
func (c *Client) Permits(ctx context.Context, paths ...string) bool {
	policy, me, err := c.device.Policy(ctx)
	if err != nil || c.metQuotaLately() {
		return false
	}
	var common *format.Rule
	for _, path := range paths {
		at, err := c.keys.locate(ctx, policy, path)
		if err != nil || c.keys.checkEscrows(ctx, at) != nil || c.keys.token.checkWrite(policy, at.tags) != nil {
			return false
		}
		if policy.Immovable(at.tags) {
			return false
		}
		rule := policy.Rule(at.tags)
		if !policy.MayWrite(me, rule) || common != nil && rule.ID != common.ID {
			return false
		}
		common = rule
	}
	return true
}
