package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A ledger always has its present state, every amendment and grant, and the hash of every epoch.
// The rest of its history may be wanted: it has leapt over that, and has yet to fetch it (catchup/backfill.go).
// What is wanted never passes for empty or expired. Every answer that needs it fails.

var (
	// ErrWanted means that an answer needs a part of the history which this ledger lacks.
	ErrWanted = errors.New("this node lacks that part of the history")
	// ErrLost is ErrWanted once every other node has answered, and none gave it. It is still asked for.
	ErrLost = fmt.Errorf("%w, and no other has given it", ErrWanted)
)

// Wanted is the record of what a ledger lacks. It is replaced, never changed in place.
type Wanted struct {
	// Epochs have no records here. Expired ones stay listed while a device may be owed the results in them.
	Epochs epoch.Spans
	// Unreplayed each led from one checkpoint to the next. The states inside them cannot be shown,
	// and most of their structures cannot be found by their places. They include every retained one of epochs.
	Unreplayed epoch.Spans
}

func (w *Wanted) Code(c *codec.Coder) {
	w.Epochs.Code(c)
	w.Unreplayed.Code(c)
}

// Wanted returns the present record, which the caller must not change.
func (db *DB) Wanted() *Wanted { return db.wanted.Load() }

// SetSought gives what Sought reports from now on.
func (db *DB) SetSought(isSought bool) { db.sought.Store(isSought) }

// LoadWanted reads the record of what the ledger lacks.
func (db *DB) LoadWanted() error {
	w := new(Wanted)
	db.wanted.Store(w)
	return db.GetIfAny(Key(KeyWanted), w)
}

// CommitWanted commits a batch that changes what is wanted. The caller holds db.Reshaping.
func (db *DB) CommitWanted(b *Batch, w Wanted) error {
	defer b.Reset()
	b.Put(Key(KeyWanted), &w)
	if err := b.Commit(pebble.Sync); err != nil {
		return err
	}
	db.wanted.Store(&w)
	return nil
}

// ErrWanted says how sure it is that no other node has it either.
func (db *DB) ErrWanted() error {
	if db.sought.Load() {
		return ErrLost
	}
	return ErrWanted
}

// Sought reports whether every other node has been asked for what is wanted, and has answered.
func (db *DB) Sought() bool { return db.sought.Load() }

// A Lack is what a ledger cannot show of the history that is retained.
type Lack struct {
	Epochs epoch.Spans // whose records it does not have
	// Unreplayed are those and others, which it cannot prove until it has replayed them from a state before.
	Unreplayed epoch.Spans
	// Bases are the sizes of the states that it needs whole: the first warm one, and older snapshots that are not cold.
	Bases []uint64
	// Owed says that it lacks expired epochs, in which a device that is away may have its last results.
	Owed bool
}

func (k *Lack) Code(c *codec.Coder) {
	k.Epochs.Code(c)
	k.Unreplayed.Code(c)
	codec.Each(c, &k.Bases, 1<<20, codec.Uint[uint64])
	c.Bool(&k.Owed)
}

// IsZero reports whether every retained state can be shown.
func (k Lack) IsZero() bool { return len(k.Unreplayed)+len(k.Bases) == 0 }

// NeedsOthers reports whether replaying alone cannot make up for the lack.
func (k Lack) NeedsOthers() bool { return len(k.Epochs)+len(k.Bases) > 0 }

// Covers reports whether a ledger that lacks k has nothing to give to one that lacks other.
func (k Lack) Covers(other Lack) bool {
	isHeld := func(size uint64) bool { return !k.Unreplayed.PassThrough(size) && !slices.Contains(k.Bases, size) }
	return k.Epochs.Covers(other.Epochs) && !slices.ContainsFunc(other.Bases, isHeld) && (k.Owed || !other.Owed)
}

func (k Lack) String() string {
	var parts []string
	if len(k.Epochs) > 0 {
		parts = append(parts, "epochs "+k.Epochs.String())
	}
	if !k.Epochs.Covers(k.Unreplayed) {
		parts = append(parts, "the states within epochs "+k.Unreplayed.String())
	}
	if len(k.Bases) > 0 {
		parts = append(parts, fmt.Sprint("the states of snapshots or of the horizon at epochs ", k.Bases))
	}
	return strings.Join(parts, "; ")
}

// Wants reports whether Backfill has anything to do.
func (db *DB) Wants() bool {
	w := db.Wanted()
	return len(w.Epochs)+len(w.Unreplayed) > 0
}

// Mismatch is the error for a part of a rewound state that does not match its hash. Another node
// may have written the undo log, so that is no proof of damage here.
func (db *DB) Mismatch(err error) error {
	return cmp.Or(db.Err(), fmt.Errorf("%w: %v", ErrLost, err))
}
