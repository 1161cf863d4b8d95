package client

import (
	"context"
	"errors"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/ring"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Forge saves a change that forge has altered after its encryption, with more
// blocks than its own.
func (c *Client) Forge(ctx context.Context, h Change, forge func(*secret.Zone, *format.Change), more ...[]byte) error {
	at, err := c.locate(ctx, h.path)
	if err != nil {
		return err
	}
	pending, err := c.device.Submit(ctx, func(p *state.Policy) (device.Draft, error) {
		sealed, err := c.keys.seal(ctx, p, &h)
		forge(at.zone, &sealed)
		return device.Draft{Changes: []format.Change{sealed}, Blocks: append(more, h.content.block)}, err
	})
	if err != nil {
		return err
	}
	_, err = (&Pending{client: c, update: pending, changes: []Change{h}}).Wait(ctx)
	return err
}

// PutBlocks stores any blocks.
func (c *Client) PutBlocks(ctx context.Context, blocks [][]byte) error {
	return c.bulk.Put(ctx, blocks)
}

// ApplyWithoutNames saves changes whose entries have their tags, and no names.
func (c *Client) ApplyWithoutNames(ctx context.Context, changes []Change) error {
	pending, err := c.device.Submit(ctx, func(p *state.Policy) (draft device.Draft, err error) {
		for i := range changes {
			sealed, err := c.keys.seal(ctx, p, &changes[i])
			if err != nil {
				return draft, err
			}
			sealed.Name = nil
			draft.Changes = append(draft.Changes, sealed)
		}
		return draft, nil
	})
	if err != nil {
		return err
	}
	saved, err := pending.Wait(ctx)
	return errors.Join(err, refusals[saved.Result.Status])
}

// Stored returns what the servers hold of a small file.
func (c *Client) Stored(ctx context.Context, path string) (format.Content, []byte, error) {
	a, err := c.fresh().fetch(ctx, path)
	if err != nil {
		return format.Content{}, nil, err
	}
	block, err := c.bulk.Get(ctx, a.Entry.Content.Root)
	return a.Entry.Content, block, err
}

// Signed returns what the history holds of every write to a path, void or not.
func (c *Client) Signed(ctx context.Context, path string) (all []format.Content, err error) {
	at, err := c.locate(ctx, path)
	if err != nil {
		return nil, err
	}
	history, err := c.History(ctx)
	for _, n := range history {
		for _, h := range n.Structure.Update.Changes {
			if slices.Equal(h.Path, at.tags) {
				all = append(all, h.Content)
			}
		}
	}
	return all, err
}

// History returns every counted structure, as any user can get it by replaying
// epochs and by asking for records.
func (c *Client) History(ctx context.Context) (all []format.Counted, err error) {
	if _, err := c.freshPolicy(ctx); err != nil {
		return nil, err
	}
	end := c.device.Head().Size
	err = c.device.Records(ctx, 1, end, func(r *proof.Record) error {
		all = append(all, r.Counted...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	node := c.device.KnownPolicy().Nodes[0]
	conn, err := wire.NewEndpoint(c.key, nil).Dial(ctx, node.Addr, node.Key, wire.Archive)
	if err != nil {
		return nil, err
	}
	caller := wire.NewRPCClient(conn)
	defer caller.Close()
	for from := uint64(1); from < end; {
		var epochs wire.Epochs
		if err := caller.Call(ctx, wire.CallEpochs, &wire.Range{From: from, To: end}, &epochs); err != nil {
			return nil, err
		}
		for _, e := range epochs {
			all = append(all, e.Counted...)
		}
		from += uint64(len(epochs))
	}
	return all, nil
}

// Zone returns the keys that this device has for a path.
func (c *Client) Zone(ctx context.Context, path string) (*secret.Zone, error) {
	at, err := c.locate(ctx, path)
	return at.zone, err
}

// EditPolicy signs any edit of the policy.
func (c *Client) EditPolicy(ctx context.Context, edit func(*state.Policy)) error {
	return c.editAsAdmin(ctx, "edit", "", func(d *draft) error {
		edit(&d.Policy)
		return nil
	})
}

// BreakChain gives the root a new key that does not hold the one before, so that
// every name gets another tag.
func (c *Client) BreakChain(ctx context.Context) error {
	return c.editAsAdmin(ctx, "edit", "", func(d *draft) error {
		s := secret.New()
		id := format.KeyID(len(d.Keys))
		d.Keys = append(d.Keys, s.PolicyRecord(id, 0, nil))
		afresh, err := secret.NewZone(d.FS, d.Keys[id:], s) // no honest client takes such a key
		if err != nil {
			return err
		}
		c.keys.zones[0] = afresh
		c.keys.escrowChecks.under(d.before)[id] = afresh.Newest()
		var readers []*format.Device
		for i := range d.Devices {
			readers = append(readers, &d.Devices[i])
		}
		return d.grant(s, id, readers)
	})
}

// MkdirByTags makes a directory at a path of tags, whatever name they stand for.
func (c *Client) MkdirByTags(ctx context.Context, like string, tags format.Path) error {
	return c.Forge(ctx, Mkdir(like, Attr{}), func(_ *secret.Zone, h *format.Change) { h.Path = tags })
}

// AmendBare signs edits as they are, with no other keys and no other grants.
func (c *Client) AmendBare(ctx context.Context, edits *format.Edits, grants ...format.Grant) error {
	pending, err := c.device.Submit(ctx, func(*state.Policy) (device.Draft, error) {
		return device.Draft{Edits: edits, Grants: grants}, nil
	})
	if err != nil {
		return err
	}
	saved, err := pending.Wait(ctx)
	if err != nil {
		return err
	}
	return refusals[saved.Result.Status]
}

// FreshPolicy returns the whole policy.
func (c *Client) FreshPolicy(ctx context.Context) (*state.Policy, error) { return c.freshPolicy(ctx) }

// AddZone makes an empty directory a zone for everyone. Its first key claims to hold
// previous, which can be anything.
func (c *Client) AddZone(ctx context.Context, path string, previous []byte) error {
	at, err := c.locate(ctx, path)
	if err != nil {
		return err
	}
	pending, err := c.device.Submit(ctx, func(p *state.Policy) (device.Draft, error) {
		d := newDraft(p)
		everyone := format.UserSet{Everyone: true}
		d.Rules = append(d.Rules, format.Rule{ID: format.RuleID(len(d.Rules)), Path: at.tags, Writers: everyone, Readers: &everyone})
		err := c.keys.shareKeys(ctx, d)
		d.Keys[len(d.Keys)-1].Previous = previous
		return device.Draft{Edits: d.edits(), Grants: d.grants}, err
	})
	if err != nil {
		return err
	}
	_, err = pending.Wait(ctx)
	return err
}

// LimitGrants sets how many grants go into one request.
func (c *Client) LimitGrants(n int) { c.keys.grantsPerRequest = n }

// RevokeInParts revokes a user's devices as if that did not fit in one amendment, with some edits in each.
// It calls step before it drafts each amendment that takes rights away.
func (c *Client) RevokeInParts(ctx context.Context, user string, edits int, step func() error) error {
	c.keys.editsPerPart = edits
	return c.dismissInParts(ctx, "revoke", user, func(d *draft) error {
		for i := range d.Devices {
			device := &d.Devices[i]
			device.Revoked = device.Revoked || device.User == d.users[user]
		}
		return step()
	})
}

// ReplaceKeysWithoutGrantsFor replaces every key, and leaves the servers with no grant for one device.
func (c *Client) ReplaceKeysWithoutGrantsFor(ctx context.Context, id format.DeviceID) error {
	p, err := c.freshPolicy(ctx)
	if err != nil {
		return err
	}
	d := newDraft(p)
	d.rotate = true
	if err := c.keys.shareKeys(ctx, d); err != nil {
		return err
	}
	return c.AmendBare(ctx, d.edits(), slices.DeleteFunc(d.grants, func(g format.Grant) bool { return g.Device == id })...)
}

// TagsOf returns the tags of a path.
func (c *Client) TagsOf(ctx context.Context, path string) (format.Path, error) {
	at, err := c.locate(ctx, path)
	return at.tags, err
}

// SaveAsIs signs changes as they are, which any user can do with a client of his own.
func (c *Client) SaveAsIs(ctx context.Context, changes ...format.Change) (format.Status, error) {
	pending, err := c.device.Submit(ctx, func(*state.Policy) (device.Draft, error) { return device.Draft{Changes: changes}, nil })
	if err != nil {
		return format.Void, err
	}
	saved, err := pending.Wait(ctx)
	return saved.Result.Status, err
}

// InvitationWith is Invitation with more nodes than the policy has.
func (c *Client) InvitationWith(more ...format.Node) string {
	invite := Invite{FS: c.fs, policy: c.device.Invitation(), nodes: append(slices.Clone(c.nodes()), more...)}
	return armor("invitation", invite.layout(1))
}

// ShrinkDiary makes the record of saves hold from one to two times some bytes.
func (c *Client) ShrinkDiary(bytes int64) { c.recent.saves.FileBytes = bytes }

func (c *Client) repeatLog() *ring.Ring {
	return &ring.Ring{Path: c.cutOffs().File + ".progress", FileBytes: math.MaxInt64}
}

// LoseLastStep leaves the home as if SaveAgain had been killed just before it learned of its last update's outcome.
func (c *Client) LoseLastStep() error {
	log := c.repeatLog()
	defer log.Sync()
	records, _, err := log.All()
	err = errors.Join(err, log.Clear())
	for _, record := range records[:len(records)-1] {
		err = errors.Join(err, log.Add(record))
	}
	return err
}

// KeptAmendments returns those that the device has on disk.
func (c *Client) KeptAmendments() []format.Amendment { return c.device.KeptAmendments() }

// Records returns every counted structure once, in the order of the history.
func (c *Client) Records(ctx context.Context) (all []format.Counted, err error) {
	if _, err := c.freshPolicy(ctx); err != nil {
		return nil, err
	}
	err = c.device.Records(ctx, 1, c.device.Head().Size, func(r *proof.Record) error {
		all = slices.Concat(r.Counted, all)
		return nil
	})
	return all, err
}

// VouchFor signs a vouch for a head that has the present policy.
func (c *Client) VouchFor(device format.DeviceID, head format.Head) format.Vouch {
	v := format.Vouch{Device: device, Base: 1, Size: head.Size}
	v.Signature = c.key.Sign(v.Claim(c.device.KnownPolicy().Hash, head.Root))
	return v
}

// XattrsOfSize returns extended attributes that take some thousands of bytes when encoded.
func XattrsOfSize(size int) []byte {
	const sample = 1000
	overhead := len(plain.EncodeXattrs(map[string][]byte{"a": make([]byte, sample)})) - sample
	return plain.EncodeXattrs(map[string][]byte{"a": make([]byte, size-overhead)})
}

// UnrecordLastSave leaves a gap in place of the last save in the record.
func (c *Client) UnrecordLastSave() error {
	saves, err := c.recent.all()
	if err != nil {
		return err
	}
	last := &saves[len(saves)-1]
	*last = save{time: last.time}
	return c.recent.replace(saves)
}

// GiveSavesOneTime has the record say that all were submitted at once, as the changes of one update are.
func (c *Client) GiveSavesOneTime() error {
	saves, err := c.recent.all()
	if err != nil {
		return err
	}
	for i := range saves {
		saves[i].time = saves[0].time
	}
	return c.recent.replace(saves)
}

// LoggedSteps returns how many steps SaveAgain has logged.
func (c *Client) LoggedSteps() (int, error) {
	log := c.repeatLog()
	defer log.Sync()
	records, _, err := log.All()
	return len(records), err
}

// ForgetPositions leaves the record of saves as an older Forkguard wrote it.
func (c *Client) ForgetPositions() error {
	saves, err := c.recent.all()
	if err != nil {
		return err
	}
	for i := range saves {
		saves[i].position = position{}
	}
	return c.recent.replace(saves)
}

// EscrowToRoots wraps a secret to a charter's root keys.
var EscrowToRoots = escrowToRoots

// StopBeforeSubmitting leaves the home as if a step had been killed just before it sent a signed charter.
func (c *Client) StopBeforeSubmitting(signed *RootRequest) error {
	return c.device.LearnCharter(&signed.body.Charter)
}

// Charter returns what the request would have signed, for the caller to change.
func (r *RootRequest) Charter() *format.Charter { return &r.body.Charter }

// ReplaceFirstKeyInParts is ReplaceKey as if that did not fit in one amendment, with one zone in each.
func (r *Root) ReplaceFirstKeyInParts(ctx context.Context, key RootKey) error {
	r.client.keys.editsPerPart = 1
	tooLarge := error(ErrTooLarge)
	return r.putKey(ctx, "replace root key", "new", key, func(set *format.RootSet, _ int, next format.RootKey) error {
		set.Keys[0] = next
		defer func() { tooLarge = nil }()
		return tooLarge
	})
}

// KeysInToken counts the secrets that a token comes with.
func KeysInToken(text string) int {
	t, _ := parseToken(text)
	return len(t.secrets)
}

// PurgeAround is Purge, with a call between its two steps.
func (c *Client) PurgeAround(ctx context.Context, plan *Purge, between func()) error {
	return c.purge(ctx, plan, func(ctx context.Context, plan *Purge) error {
		defer between()
		return c.checkPlan(ctx, plan)
	})
}

// InBatchesOf has SaveAgainWith merge about so many changes at a time.
func InBatchesOf(changes int) SaveAgainOptions { return SaveAgainOptions{batch: changes} }
