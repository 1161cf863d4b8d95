package store

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A Target names a checkpoint of one ledger, for another to catch up with. It holds all that must be taken on
// the first one's word. The rest may come from any ledger, and is checked against Head.
type Target struct {
	Head    format.Head
	Entry   LogPosition
	Limits  epoch.Limits
	Ages    epoch.AgeVotes
	Owners  epoch.PinTable
	Vouches []format.Vouch
	Partial bool // see tip.History.Partial
}

func (t *Target) Code(c *codec.Coder) {
	t.Head.Code(c)
	t.Entry.Code(c)
	t.Limits.Code(c)
	t.Ages.Code(c)
	t.Owners.Code(c)
	codec.List(c, &t.Vouches, maxVouches)
	c.Bool(&t.Partial)
	t.Limits.Chain.Code(c)
}

// Index returns that of the log's last entry in the checkpoint.
func (t *Target) Index() uint64 { return t.Entry.Index }

// ReadTarget leaves the head's root empty.
func ReadTarget(disk Reader) (*Target, error) {
	var m Meta
	if err := read(disk, Key(KeyMeta), &m); err != nil {
		return nil, err
	}
	t := &Target{Head: format.Head{Size: m.Size}, Vouches: m.Vouches}
	optional := func(kind byte, v codec.Value) error {
		if err := read(disk, Key(kind), v); !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
		return nil
	}
	isPartial := codec.Func(func(*codec.Coder) { t.Partial = true })
	err := cmp.Or(
		optional(KeyLimits, &t.Limits), optional(KeyAges, &t.Ages), optional(KeyOwners, &t.Owners),
		optional(KeyLastEntry, &t.Entry), optional(KeyPartial, isPartial), optional(KeyChain, &t.Limits.Chain),
	)
	if t.Entry.Index != m.Index {
		t.Entry = LogPosition{Index: m.Index}
	}
	return t, err
}

// CommitTarget ends a checkpoint that had the size of an earlier one in its bookmark.
func (b *Batch) CommitTarget(t *Target, fs format.Hash, bookmark uint64) error {
	b.moveBookmark(bookmark, t.Head.Size)
	b.Put(Key(KeyLimits), &t.Limits)
	b.Put(Key(KeyChain), &t.Limits.Chain)
	b.Put(Key(KeyAges), &t.Ages)
	b.Put(Key(KeyOwners), &t.Owners)
	b.Put(Key(KeyLastEntry), &t.Entry)
	if t.Partial {
		b.Set(Key(KeyPartial), nil, nil)
	} else {
		b.Delete(Key(KeyPartial), nil)
	}
	return b.CommitMeta(&Meta{Version, fs, t.Entry.Index, t.Head.Size, t.Vouches})
}
