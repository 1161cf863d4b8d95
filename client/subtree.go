package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/content"
)

// A Subtree is for walking all that is below a directory. Each listing is kept in the home, still encrypted,
// under the hash that covers it. So the servers are asked only for the top, for the directories in or below which
// something has changed since this device last listed them, and for protected ones.
type Subtree struct {
	view   *View
	top    Info
	policy *state.Policy
}

// Subtree begins a walk that reflects each update which was saved before this call.
func (c *Client) Subtree(ctx context.Context, path string) (*Subtree, error) {
	return c.fresh().Subtree(ctx, path)
}

func (v *View) Subtree(ctx context.Context, path string) (*Subtree, error) {
	a, err := v.query(ctx, path, format.Query{Kind: format.Stat}, device.ReadRequest{}) // a lease does not cover what is below
	if err == nil {
		err = a.refusal()
	}
	if err != nil {
		return nil, fail("stat", path, err)
	}
	unleased := *v
	unleased.unleased = true
	return &Subtree{&unleased, a.entry(), a.policy}, nil
}

// Top describes the entry at which the walk begins.
func (s *Subtree) Top() Info { return s.top }

// A Listing is the entries of a directory.
type Listing struct {
	Entries []*Info // sorted by name
	Unnamed int     // how many more there are, whose names cannot be read
}

// List returns the directory at path, which Top or an earlier listing described as dir.
// With [ErrUnprotected] it also returns the entries that are not hidden.
func (s *Subtree) List(ctx context.Context, path string, dir *Info) (Listing, error) {
	listing, isKnown := s.recall(ctx, path, dir)
	var err error
	if !isKnown {
		listing, err = s.fetch(ctx, path)
	}
	if err != nil && err != ErrUnprotected {
		return Listing{}, fail("list", path, err)
	}
	slices.SortFunc(listing.Entries, func(a, b *Info) int { return strings.Compare(a.Name, b.Name) })
	return listing, fail("list", path, err)
}

func (s *Subtree) fetch(ctx context.Context, path string) (listing Listing, err error) {
	number := 0
	for a, err := range s.view.pages(ctx, path) {
		if err == nil {
			err = s.add(ctx, &listing, path, a)
		}
		if err != nil {
			return listing, err
		}
		if len(a.Children) > 0 && len(a.hidden) == 0 {
			s.view.client.cache.PutMemo(pageKey(a.Tree, number), codec.Encode(codePage(a.Answer)))
		}
		s.view.client.activity.NoteVerified()
		number++
	}
	return listing, nil
}

// recall makes a listing from the home alone, if it can.
func (s *Subtree) recall(ctx context.Context, path string, dir *Info) (listing Listing, ok bool) {
	c := s.view.client
	newest := c.device.KnownPolicy()
	mayHaveOtherKeys := s.view.epoch == 0 && newest.KeyVersion != s.policy.KeyVersion
	if !dir.IsDir() || dir.Epoch == 0 || mayHaveOtherKeys {
		return listing, false
	}
	at, err := c.keys.locate(ctx, s.policy, path)
	if err != nil || s.policy.Rule(at.tags).Chain > 0 || newest.Rule(at.tags).Chain > 0 {
		return listing, false
	}
	for number, more := 0, true; more; number++ {
		a := &answer{Answer: new(state.Answer), decoder: decoder{client: c, policy: s.policy, epoch: dir.Epoch}, tags: at.tags}
		isEmpty := dir.Tree == [32]byte{}
		if !isEmpty && codec.Decode(c.cache.Memo(pageKey(dir.Tree, number)), codePage(a.Answer)) != nil {
			return listing, false
		}
		if s.add(ctx, &listing, path, a) != nil {
			return listing, false
		}
		more = a.More
	}
	return listing, true
}

func (s *Subtree) add(ctx context.Context, listing *Listing, path string, page *answer) error {
	listing.Unnamed += len(page.Children) - len(page.hidden)
	_, err := s.view.decodePage(ctx, path, page, func(info Info) bool {
		listing.Entries = append(listing.Entries, &info)
		listing.Unnamed--
		return true
	})
	return err
}

func pageKey(tree format.Hash, number int) format.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "page %d of %x", number, tree[:]))
}

func codePage(a *state.Answer) codec.Func {
	return func(c *codec.Coder) {
		c.Bool(&a.More)
		codec.Each(c, &a.Children, format.MaxPage, func(c *codec.Coder, e *state.DirEntry) {
			e.Tag.Code(c)
			e.Tree.Code(c)
			c.Bytes(&e.Value, format.MaxBlock)
		})
	}
}

// Matches is [File.Matches], but keeps the blocks that list a large file's others as it keeps listings.
func (s *Subtree) Matches(ctx context.Context, file *Info, r io.Reader) (bool, error) {
	f := s.view.client.OpenInfo(*file)
	if f.regular() != nil {
		return false, nil
	}
	same, err := content.Matches(ctx, r, f.info.ref, f.source(keepMemos))
	return same, fail("compare", f.path, err)
}
