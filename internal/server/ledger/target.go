package ledger

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A Target names a checkpoint of one ledger, for another to catch up with. It holds all that must be taken on
// the first one's word. The rest may come from any ledger, and is checked against Head.
type Target struct {
	Head    format.Head
	entry   logPosition
	limits  Limits
	ages    ageVotes
	owners  pinTable
	vouches []format.Vouch
	partial bool // see Ledger.Partial
}

func (t *Target) Code(c *codec.Coder) {
	t.Head.Code(c)
	t.entry.Code(c)
	t.limits.Code(c)
	t.ages.Code(c)
	t.owners.Code(c)
	codec.List(c, &t.vouches, maxVouches)
	c.Bool(&t.partial)
	t.limits.chain.Code(c)
}

// Index returns that of the log's last entry in the checkpoint.
func (t *Target) Index() uint64 { return t.entry.index }

// Target returns the last checkpoint.
func (hist *History) Target() (*Target, error) {
	disk := hist.db.Pebble.NewSnapshot()
	defer disk.Close()
	t, err := readTarget(disk)
	if err != nil {
		return nil, err
	}
	t.Head = hist.Head(t.Head.Size)
	return t, hist.db.Err()
}

// readTarget leaves the head's root empty.
func readTarget(disk pebble.Reader) (*Target, error) {
	var m meta
	if err := read(disk, key(keyMeta), &m); err != nil {
		return nil, err
	}
	t := &Target{Head: format.Head{Size: m.Size}, vouches: m.Vouches}
	optional := func(kind byte, v codec.Value) error {
		if err := read(disk, key(kind), v); !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
		return nil
	}
	isPartial := codec.Func(func(*codec.Coder) { t.partial = true })
	err := cmp.Or(
		optional(keyLimits, &t.limits), optional(keyAges, &t.ages), optional(keyOwners, &t.owners),
		optional(keyLastEntry, &t.entry), optional(keyPartial, isPartial), optional(keyChain, &t.limits.chain),
	)
	if t.entry.index != m.Index {
		t.entry = logPosition{index: m.Index}
	}
	return t, err
}

// commitTarget ends a checkpoint that had the size of an earlier one in its bookmark.
func (b *batch) commitTarget(t *Target, fs format.Hash, bookmark uint64) error {
	b.moveBookmark(bookmark, t.Head.Size)
	b.put(key(keyLimits), &t.limits)
	b.put(key(keyChain), &t.limits.chain)
	b.put(key(keyAges), &t.ages)
	b.put(key(keyOwners), &t.owners)
	b.put(key(keyLastEntry), &t.entry)
	if t.partial {
		b.Set(key(keyPartial), nil, nil)
	} else {
		b.Delete(key(keyPartial), nil)
	}
	return b.commit(&meta{storeVersion, fs, t.entry.index, t.Head.Size, t.vouches})
}

// adopt takes a target's place in the log, once the tip is at its head.
func (wr *Writer) adopt(t *Target) {
	wr.owners.restore(t.owners)
	wr.history.takePlace(t)
}

// takePlace takes all of a target but its owners.
func (hist *History) takePlace(t *Target) {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	hist.index = t.entry.index
	hist.term = t.entry.term
	hist.limits = t.limits
	hist.ages = t.ages
	hist.partial = t.partial
	hist.vouches.Store(&t.vouches)
}

// Partial reports whether the ledger has stopped on its way to a target. It then has more epochs than the
// log's entries up to Durable have made, so no entry may be applied to it until it has caught up.
func (hist *History) Partial() bool {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.partial
}
