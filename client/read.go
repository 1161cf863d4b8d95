package client

import (
	"context"
	"iter"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
)

// Stat describes what is at path. Like every read of a Client it is fresh: it
// reflects each update that was saved, anywhere, before the call.
func (c *Client) Stat(ctx context.Context, path string) (Info, error) {
	return c.fresh().Stat(ctx, path)
}

// Lookup is Stat that also returns, even with ErrNotExist, the Tree of the root
// and of each ancestor that was reached, and the Epoch.
func (c *Client) Lookup(ctx context.Context, path string) (info Info, trees [][32]byte, epoch uint64, err error) {
	return c.fresh().Lookup(ctx, path)
}

// Probe is Stat that also says how many directories on the way are there, the
// root among them. With fetch, the same round trip brings a small file's bytes
// into the cache, for a caller that is likely to read them next.
func (c *Client) Probe(ctx context.Context, path string, fetch bool) (info Info, dirs int, err error) {
	a, err := c.fresh().probe(ctx, path, fetch)
	info, trees, _, err := a.lookup(path, err)
	return info, len(trees), err
}

func (v *View) probe(ctx context.Context, path string, fetch bool) (answer, error) {
	if fetch {
		return v.fetch(ctx, path)
	}
	return v.query(ctx, path, format.Query{Kind: format.Stat}, device.ReadRequest{Leased: true})
}

// ReadFile returns all of a file of up to [MaxReadFile] bytes. A small one
// takes one round trip.
func (c *Client) ReadFile(ctx context.Context, path string) ([]byte, Info, error) {
	return c.fresh().ReadFile(ctx, path)
}

// OpenFile returns the present version of a file.
func (c *Client) OpenFile(ctx context.Context, path string) (*File, error) {
	return c.fresh().OpenFile(ctx, path)
}

// List yields the entries of a directory as it was at one moment, in no useful
// order. It fetches them in pages, and stops after an error.
func (c *Client) List(ctx context.Context, path string) iter.Seq2[Info, error] {
	return c.fresh().List(ctx, path)
}

// ReadDir returns a directory and all its entries, sorted by name.
func (c *Client) ReadDir(ctx context.Context, path string) (dir Info, entries []Info, err error) {
	return c.fresh().ReadDir(ctx, path)
}

// An answer is what one verified query found.
type answer struct {
	*state.Answer
	decoder
	name  string
	tags  format.Path
	block []byte
	dir   *answer // set by a view withDir
	// hidden are the tags of those Children that ErrUnprotected covers.
	hidden []format.Tag
}

func (a *answer) refusal() error { return refusals[a.Status] }

func (a *answer) entry() Info {
	info := a.info(a.name, &a.Entry, a.Tree)
	info.placeAt(a.policy, a.tags)
	return info
}

// query sends r with one query about path.
func (v *View) query(ctx context.Context, path string, q format.Query, r device.ReadRequest) (a answer, err error) {
	c := v.client
	r.MayShed = q.After == nil // a listing that has begun is finished
	r.Walks = v.walks
	r.MarksHidden = q.Kind == format.List
	var (
		at      place
		reading *device.ReadResult
	)
	err = v.askAt(ctx, path, func(_ *state.Policy, tried place) (_ *state.Policy, err error) {
		at, q.Path = tried, tried.tags
		q.Shallow = v.walks && len(at.tags) > 0 // the root has only its Tree to show a change
		r.Queries, r.At = []format.Query{q}, v.epoch
		if v.withDir && len(at.tags) > 0 {
			r.Queries = append(r.Queries, format.Query{Kind: format.Stat, Path: at.tags[:len(at.tags)-1], Shallow: true})
		}
		if reading, err = c.device.Read(ctx, r); err != nil {
			return nil, err
		}
		return reading.Policy, nil
	})
	if err == nil {
		err = v.admit(reading, at.tags)
	}
	if err != nil {
		return a, err
	}
	a = answer{&reading.Found[0], decoder{c, reading.Policy, at.zone, reading.Size, leaseOf(reading.Lease)}, at.name, at.tags, reading.Block, nil, reading.Hidden}
	if len(r.Queries) > 1 {
		a.dir = c.dirOf(path, &at, reading)
	}
	if at.isBeforeBreak && v.epoch > 0 {
		err = c.showPresentXattrs(ctx, path, &a)
	}
	return a, err
}

// askAt is the way to ask the servers anything about a path, but for an update, which is void if its tags are outdated. It makes the
// tags by the policy at hand, and ask returns the policy that came with its answer. If that has other keys, and so perhaps other tags,
// the answer was about another path, and ask is called again. An outcome that comes with no policy stands.
func (v *View) askAt(ctx context.Context, path string, ask func(*state.Policy, place) (answeredUnder *state.Policy, _ error)) error {
	c := v.client
	return c.withPolicy(ctx, func(policy *state.Policy) error {
		for {
			at, err := c.locateAgain(ctx, policy, path)
			if err == errNotReader && v.epoch > 0 && c.keys.token == nil {
				policy, at, err = v.locateAsThen(ctx, path)
			}
			if err != nil {
				return err
			}
			answeredUnder, err := ask(policy, at)
			if answeredUnder == nil || answeredUnder.KeyVersion == policy.KeyVersion {
				return err
			}
			policy = answeredUnder
		}
	})
}

// locateAsThen is for one who has been shut out of a directory, and may still read what he could before.
func (v *View) locateAsThen(ctx context.Context, path string) (*state.Policy, place, error) {
	then, err := v.client.device.Read(ctx, device.ReadRequest{At: v.epoch, Queries: []format.Query{{Kind: format.Stat}}, ShowsUnprotected: true})
	if err != nil {
		return nil, place{}, err
	}
	at, err := v.client.keys.locate(ctx, then.Policy, path)
	return then.Policy, at, err
}

func (v *View) Stat(ctx context.Context, path string) (Info, error) {
	a, err := v.query(ctx, path, format.Query{Kind: format.Stat}, device.ReadRequest{Leased: true})
	return a.stat(path, err)
}

func (a *answer) stat(path string, err error) (Info, error) {
	if err == nil {
		err = a.refusal()
	}
	if err != nil {
		return Info{Lease: a.lease}, fail("stat", path, err)
	}
	return a.entry(), nil
}

func (v *View) Lookup(ctx context.Context, path string) (info Info, trees [][32]byte, epoch uint64, err error) {
	a, err := v.query(ctx, path, format.Query{Kind: format.Stat}, device.ReadRequest{Late: true})
	return a.lookup(path, err)
}

func (a *answer) lookup(path string, err error) (info Info, trees [][32]byte, epoch uint64, _ error) {
	if err != nil {
		return Info{}, nil, 0, fail("stat", path, err)
	}
	trees = make([][32]byte, len(a.AncestorHashes))
	for i, tree := range a.AncestorHashes {
		trees[i] = tree
	}
	info.Lease = a.lease
	if err = a.refusal(); err == nil {
		info = a.entry()
	}
	return info, trees, a.epoch, fail("stat", path, err)
}

// fetch asks about path, and gets the only block of a small file as well: from
// the cache, or else with the answer.
func (v *View) fetch(ctx context.Context, path string) (answer, error) {
	c := v.client
	hint := c.hints.get(path)
	cached, r := c.cache.Peek(hint), device.ReadRequest{Fetch: true, Leased: true}
	if cached != nil {
		r.Cached = hint
	}
	a, err := v.query(ctx, path, format.Query{Kind: format.Stat}, r)
	if err != nil {
		return a, err
	}
	if root := a.Entry.Content.Root; a.block != nil {
		c.traffic.CountBlock(a.block)
		c.remember(path, root, a.block)
	} else if root == hint {
		a.block = cached
	}
	return a, nil
}

func (v *View) OpenFile(ctx context.Context, path string) (*File, error) {
	a, err := v.fetch(ctx, path)
	if err == nil {
		err = a.refusal()
	}
	if err != nil {
		return nil, fail("open", path, err)
	}
	f := &File{client: v.client, path: path, info: a.entry().withKey(), block: a.block}
	if err := f.regular(); err != nil {
		return nil, fail("open", path, err)
	}
	return f, nil
}

func (v *View) ReadFile(ctx context.Context, path string) ([]byte, Info, error) {
	f, err := v.OpenFile(ctx, path)
	if err != nil {
		return nil, Info{}, err
	}
	data, err := f.readAll(ctx)
	return data, f.info, fail("read", path, err)
}

// list calls each with the entries of a directory, until it returns false.
func (v *View) list(ctx context.Context, path string, each func(Info) bool) (dir Info, _ error) {
	for a, err := range v.pages(ctx, path) {
		if err != nil {
			return dir, err
		}
		isMixed := dir.IsDir() && dir.Tree != a.Tree
		dir = a.entry()
		if isMixed { // Under a partial lease, the pages can differ in what lies deeper.
			dir.Tree = unknownTree
		}
		if goesOn, err := v.decodePage(ctx, path, a, each); !goesOn {
			return dir, err
		}
	}
	return dir, nil
}

// pages yields those of one version of a directory, and stops after an error.
// If a protection hides some entries, it yields all the others, and then ErrUnprotected.
func (v *View) pages(ctx context.Context, path string) iter.Seq2[*answer, error] {
	return func(yield func(*answer, error) bool) {
		q := format.Query{Kind: format.List, Limit: format.MaxPage}
		hidesAny := false
		for a := (answer{}); ; {
			var err error
			a, err = v.nextPage(ctx, path, q, a)
			if err == nil {
				err = a.refusal()
			}
			if err == nil && a.Entry.Kind != format.Dir {
				err = ErrNotDir
			}
			if err != nil {
				yield(nil, err)
				return
			}
			v.client.traffic.CountListing(a.Children)
			hidesAny = hidesAny || len(a.hidden) > 0
			if !yield(&a, nil) {
				return
			}
			if !a.More {
				break
			}
			q.After = &a.Children[len(a.Children)-1].Tag
		}
		if hidesAny {
			yield(nil, ErrUnprotected)
		}
	}
}

// decodePage calls each with the entries of a page, and reports whether it got to the end.
func (v *View) decodePage(ctx context.Context, path string, a *answer, each func(Info) bool) (_ bool, err error) {
	inside := a.decoder
	if inside.zone, err = v.client.keys.zone(ctx, a.policy, a.policy.Zone(a.tags)); err != nil {
		return false, err
	}
	chain := a.policy.Rule(a.tags).Chain
	var common Info
	common.setZone(a.policy, a.tags)
	var entry format.Entry
	for i := range a.Children {
		child := &a.Children[i]
		if slices.Contains(a.hidden, child.Tag) {
			continue
		}
		child.Decode(&entry)
		name, err := inside.zone.DecryptName(entry.Name, child.Tag)
		if err != nil && leadsToProtected(a.policy, append(slices.Clip(a.tags), child.Tag)) {
			return false, errHiddenProtected
		}
		if err != nil {
			name = secret.StandIn(child.Tag)
		}
		if err != nil && !v.standIns {
			v.client.log.Warn("left out an entry with a false name", "directory", path, "known as", name, "device", entry.Version.Device())
			continue
		}
		info := inside.info(name, &entry, child.Tree)
		info.Chain = chain
		info.Zone, info.formerZones = common.Zone, common.formerZones
		info.origin = origin{a.tags, child.Tag.Name()}
		if !each(info) {
			return false, nil
		}
	}
	return true, nil
}

// nextPage asks for the page of a listing after last, from the same version of the
// directory. Under a lease that is most likely still the one in the cache.
func (v *View) nextPage(ctx context.Context, path string, q format.Query, last answer) (answer, error) {
	if last.Answer == nil {
		return v.query(ctx, path, q, device.ReadRequest{Leased: !v.unleased})
	}
	if last.lease != nil {
		a, err := v.query(ctx, path, q, device.ReadRequest{Leased: true})
		if err != nil || a.Tree == last.Tree {
			return a, err
		}
	}
	return (&View{client: v.client, epoch: last.epoch}).query(ctx, path, q, device.ReadRequest{})
}

func (v *View) List(ctx context.Context, path string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if _, err := v.list(ctx, path, func(i Info) bool { return yield(i, nil) }); err != nil {
			yield(Info{}, fail("list", path, err))
		}
	}
}

func (v *View) ReadDir(ctx context.Context, path string) (dir Info, entries []Info, err error) {
	var found []*Info // an Info is large, so move each only once
	dir, err = v.list(ctx, path, func(i Info) bool {
		found = append(found, &i)
		return true
	})
	if err != nil {
		return Info{}, nil, fail("list", path, err)
	}
	slices.SortFunc(found, func(a, b *Info) int { return strings.Compare(a.Name, b.Name) })
	entries = make([]Info, len(found))
	for i, info := range found {
		entries[i] = *info
	}
	return dir, entries, nil
}
