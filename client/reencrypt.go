package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/device/tagwalk"
)

// An unfinished break is finished once one view shows no entry of its zone under the keys from before it. None can come
// later, since an update under outdated keys is void. All that says how far it has got is in the policy and the
// tree, so any administrator can go on after an interruption.

const (
	// An update encrypts at most reencryptedEntries again, and ends once it has reencryptedBytes.
	reencryptedEntries = 1024
	reencryptedBytes   = 256 << 10
	// parallelReencryptions is how many such updates are under way.
	parallelReencryptions = 4
)

var errBreakChanged = errors.New("another administrator has finished the break, or removed its rule")

// finishBreaks finishes all that are unfinished, and gives their zones new tags.
func (c *Client) finishBreaks(ctx context.Context) error {
	var dirs []format.Path
	for {
		p, err := c.freshPolicy(ctx)
		if err != nil {
			return err
		}
		unfinished := slices.DeleteFunc(slices.Clone(p.Rules), func(r format.Rule) bool { return !r.IsUnfinished() })
		if len(unfinished) == 0 {
			return c.hideNewNames(ctx, "hide", "new names", dirs...)
		}
		if !isAdministrator(p, c.key.Public()) {
			return errNotAdministrator
		}
		for i := range unfinished {
			if err := c.reencryptZone(ctx, p, &unfinished[i]); err != nil && err != errBreakChanged {
				return err
			}
			if unfinished[i].ID != 0 {
				dirs = append(dirs, unfinished[i].Path)
			}
		}
		err = c.editAsAdmin(ctx, "finish", "private directory", func(d *draft) error {
			for _, done := range unfinished {
				if rule := &d.Rules[done.ID]; hasBreakOf(rule, &done) {
					finished := *rule.Break
					finished.Unfinished, finished.Former = false, 0
					rule.Break = &finished
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// hasBreakOf reports whether a rule still has the unfinished break that it had.
func hasBreakOf(now, then *format.Rule) bool {
	return now.IsUnfinished() && now.Break.Since == then.Break.Since
}

// A reencryption puts the entries of one zone under its newest key.
type reencryption struct {
	client *Client
	zone   *format.Rule
	keys   *secret.Zone         // all that this device can get for the zone's entries
	clean  map[format.Hash]bool // the trees of directories with nothing left to do below them
}

// A staleEntry has a ciphertext from before the break.
type staleEntry struct {
	path  format.Path
	entry format.Entry
}

func (c *Client) reencryptZone(ctx context.Context, p *state.Policy, zone *format.Rule) (err error) {
	r := &reencryption{client: c, zone: zone, clean: map[format.Hash]bool{}}
	r.keys, err = c.keys.entryKeys(ctx, p, zone)
	for isClean := r.keys == nil; !isClean && err == nil; {
		isClean, err = r.pass(ctx)
	}
	return err
}

// entryKeys returns all the keys of a zone's entries that an administrator can get, or nil. It passes over tags that a stolen key has made unusable.
func (k *keyring) entryKeys(ctx context.Context, p *state.Policy, zone *format.Rule) (*secret.Zone, error) {
	own, err := k.everyKey(ctx, p, zone.ID)
	if own == nil {
		return nil, err
	}
	last := p.LastRetag(zone)
	keys, err := own.Retagged(p.Retags, last)
	for err != nil {
		last = p.Retags[last-1].Follows
		keys, err = own.Retagged(p.Retags, last)
	}
	if !zone.IsUnfinished() || p.Keys[zone.Break.Former].Zone == zone.ID {
		return keys, nil
	}
	former, err := k.everyKey(ctx, p, p.Keys[zone.Break.Former].Zone)
	if former == nil {
		return keys, err
	}
	return keys.With(former), nil
}

// everyKey returns the keys of a zone, but for those that a stolen key has kept back. It returns nil if that leaves none.
func (k *keyring) everyKey(ctx context.Context, p *state.Policy, zone format.RuleID) (*secret.Zone, error) {
	isInUse := func(key *format.ZoneKey) bool {
		isFormer := func(r format.Rule) bool { return r.IsUnfinished() && r.Break.Former == key.ID }
		return key.ID >= chainStart(&p.Rules[zone]) || slices.ContainsFunc(p.Rules, isFormer)
	}
	known, err := k.allSecrets(ctx, newDraft(p), zone, isInUse)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Backward(p.Keys) {
		if _, isKnown := known[key.Check]; isKnown && key.Zone == zone {
			keys, _ := reach(known, p, &key) // without the key of its tags, nothing there can be read
			return keys, nil
		}
	}
	return nil, nil
}

// pass encrypts again what one view shows, and reports whether there was nothing. Renames can take entries out of its way.
func (r *reencryption) pass(ctx context.Context) (isClean bool, err error) {
	view, err := r.client.View(ctx)
	if err != nil {
		return false, err
	}
	p := r.client.device.KnownPolicy()
	if !hasBreakOf(&p.Rules[r.zone.ID], r.zone) {
		return false, errBreakChanged
	}
	updates, ctx := errgroup.WithContext(ctx)
	updates.SetLimit(parallelReencryptions)
	batches := staleBatches{send: func(batch []staleEntry) { updates.Go(func() error { return r.save(ctx, batch) }) }}
	listed := map[string]format.Hash{} // the directories below which nothing stale has been seen
	isClean = true
	walked := view.walkTags(ctx, r.zone.Path, func(dir format.Path, child *state.Child) bool {
		r.client.activity.NoteVerified()
		stale := staleEntry{append(slices.Clip(dir), child.Tag), child.Entry}
		if _, isStale := r.change(&stale, r.keys); isStale {
			isClean = false
			batches.add(p.Rule(dir).Chain, stale)
			for ; len(dir) > len(r.zone.Path) && listed[tagwalk.Key(dir)] != (format.Hash{}); dir = dir[:len(dir)-1] {
				delete(listed, tagwalk.Key(dir))
			}
		}
		isDue := child.Entry.Kind == format.Dir && !r.clean[child.Tree] && p.Zone(stale.path).ID == r.zone.ID
		if isDue {
			listed[tagwalk.Key(stale.path)] = child.Tree
		}
		return isDue
	})
	if walked == nil {
		batches.flush()
	}
	if err := updates.Wait(); err != nil {
		return false, err
	}
	for _, tree := range listed {
		r.clean[tree] = true
	}
	return isClean, walked
}

// change returns what puts an entry under the newest of some keys, and whether it needs that. It leaves what does not decrypt.
func (r *reencryption) change(s *staleEntry, to *secret.Zone) (h format.Change, isStale bool) {
	e, tag := &s.entry, s.path[len(s.path)-1]
	isOld := func(sealed []byte) bool {
		id, length := secret.KeyOf(sealed)
		return length > 0 && id < r.zone.Break.Since
	}
	value := func(purpose secret.Purpose, sealed []byte) []byte {
		plain, err := r.keys.Decrypt(purpose, sealed)
		if err != nil {
			return nil
		}
		return to.Encrypt(purpose, plain)
	}
	h = format.Change{Action: format.Reencrypt, Path: s.path}
	if isOld(e.Name) {
		if name, err := r.keys.DecryptName(e.Name, tag); err == nil {
			h.Name = to.EncryptName(name, tag)
		}
	}
	if isOld(e.Xattrs) {
		h.Attr.Xattrs, h.Replaced.Xattrs = value(secret.Xattrs, e.Xattrs), format.CiphertextMark(e.Xattrs)
	}
	if isOld(e.Content.Secret) {
		h.Replaced.Secret = format.CiphertextMark(e.Content.Secret)
		wrapped := r.keys.ParseKey(e.Content.Secret)
		if e.Kind == format.Symlink {
			h.Content.Secret = value(secret.Target, e.Content.Secret)
		} else if key, err := wrapped.Unwrap(&e.Content); err == nil {
			h.Content.Secret = to.WrapKey(key, &e.Content)
		}
	}
	// Only a hostile writer's value is so long that a longer key's number does not fit.
	if len(h.Attr.Xattrs) > format.MaxXattrs {
		h.Attr.Xattrs = nil
	}
	if len(h.Content.Secret) > format.MaxSecret {
		h.Content.Secret = nil
	}
	return h, h.Name != nil || h.Attr.Xattrs != nil || h.Content.Secret != nil
}

// save encrypts some entries again, in as few updates as that takes.
func (r *reencryption) save(ctx context.Context, batch []staleEntry) error {
	asked := time.Now()
	for attempts := 1; ; attempts++ {
		r.client.MakeRoom(0) // for the journal
		pending, err := r.client.device.Submit(ctx, func(p *state.Policy) (device.Draft, error) {
			changes, err := r.changes(context.WithoutCancel(ctx), p, batch)
			return device.Draft{Changes: changes, Unordered: true, Asked: asked}, err
		})
		var saved device.SaveResult
		if err == nil {
			saved, err = pending.Wait(ctx)
		}
		if err == nil {
			err = refusals[saved.Result.Status]
		}
		switch half := len(batch) / 2; {
		case errors.Is(err, errBreakChanged):
			return errBreakChanged
		case errors.Is(err, ErrTooLarge) && half > 0:
			if err := r.save(ctx, batch[:half]); err != nil {
				return err
			}
			return r.save(ctx, batch[half:])
		case !errors.Is(err, errLeased):
			return err
		}
		if err := device.PauseForLease(ctx, attempts); err != nil {
			return err
		}
	}
}

func (r *reencryption) changes(ctx context.Context, p *state.Policy, batch []staleEntry) ([]format.Change, error) {
	if !hasBreakOf(&p.Rules[r.zone.ID], r.zone) {
		return nil, errBreakChanged
	}
	to, err := r.client.keys.chainTo(ctx, p, p.NewestKey(r.zone.ID))
	if err == nil {
		err = r.client.keys.checkEscrow(ctx, to)
	}
	if err != nil {
		return nil, err
	}
	changes := make([]format.Change, len(batch))
	for i := range batch {
		changes[i], _ = r.change(&batch[i], to)
	}
	return changes, nil
}

// staleBatches gathers entries by their protected directory, since an update that writes in one can write nowhere else.
type staleBatches struct {
	send  func([]staleEntry)
	lists [format.MaxProtected + 1][]staleEntry
	bytes [format.MaxProtected + 1]int
}

func (b *staleBatches) add(chain uint32, s staleEntry) {
	e := &s.entry
	e.Name, e.Xattrs, e.Content.Secret = slices.Clone(e.Name), slices.Clone(e.Xattrs), slices.Clone(e.Content.Secret)
	b.lists[chain] = append(b.lists[chain], s)
	b.bytes[chain] += len(e.Name) + len(e.Xattrs) + len(e.Content.Secret) + len(s.path)*len(format.Tag{})
	if len(b.lists[chain]) == reencryptedEntries || b.bytes[chain] >= reencryptedBytes {
		b.send(b.lists[chain])
		b.lists[chain], b.bytes[chain] = nil, 0
	}
}

func (b *staleBatches) flush() {
	for _, list := range b.lists {
		if len(list) > 0 {
			b.send(list)
		}
	}
}
