package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// A ledger always has its present state, every amendment and grant, and the hash of every epoch.
// The rest of its history may be wanted: it has leapt over that, and has yet to fetch it (backfill.go).
// What is wanted never passes for empty or expired. Every answer that needs it fails.

var (
	// ErrWanted means that an answer needs a part of the history which this ledger lacks.
	ErrWanted = errors.New("this node lacks that part of the history")
	// ErrLost is ErrWanted once every other node has answered, and none gave it. It is still asked for.
	ErrLost = fmt.Errorf("%w, and no other has given it", ErrWanted)
)

// wanted is the record of what a ledger lacks. It is replaced, never changed in place.
type wanted struct {
	// epochs have no records here. Expired ones stay listed while a device may be owed the results in them.
	epochs Spans
	// unreplayed each led from one checkpoint to the next. The states inside them cannot be shown,
	// and most of their structures cannot be found by their places. They include every retained one of epochs.
	unreplayed Spans
}

func (w *wanted) Code(c *codec.Coder) {
	w.epochs.Code(c)
	w.unreplayed.Code(c)
}

// whatIsWanted returns the present record, which the caller must not change.
func (db *DB) whatIsWanted() *wanted { return db.wanted.Load() }

// setSought gives what Sought reports from now on.
func (db *DB) setSought(isSought bool) { db.sought.Store(isSought) }

func (db *DB) loadWanted() error {
	w := new(wanted)
	db.wanted.Store(w)
	return db.getIfAny(key(keyWanted), w)
}

// commitWanted commits a batch that changes what is wanted. The caller holds l.reshaping.
func (db *DB) commitWanted(b *batch, w wanted) error {
	defer b.Reset()
	b.put(key(keyWanted), &w)
	if err := b.Commit(pebble.Sync); err != nil {
		return err
	}
	db.wanted.Store(&w)
	return nil
}

// errWanted says how sure it is that no other node has it either.
func (db *DB) errWanted() error {
	if db.sought.Load() {
		return ErrLost
	}
	return ErrWanted
}

// Sought reports whether every other node has been asked for what is wanted, and has answered.
func (db *DB) Sought() bool { return db.sought.Load() }

// A Lack is what a ledger cannot show of the history that is retained.
type Lack struct {
	Epochs Spans // whose records it does not have
	// Unreplayed are those and others, which it cannot prove until it has replayed them from a state before.
	Unreplayed Spans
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

// Lack returns that as of the last checkpoint.
func (hist *History) Lack() Lack {
	w := hist.db.whatIsWanted()
	if len(w.epochs)+len(w.unreplayed) == 0 {
		return Lack{}
	}
	bases := hist.savedBases()
	expired := Span{0, bases[len(bases)-1]} // or cold
	isHeld := func(size uint64) bool { return !w.unreplayed.passThrough(size) }
	return Lack{
		Epochs:     w.epochs.without(expired),
		Unreplayed: w.unreplayed.without(expired),
		Bases:      slices.DeleteFunc(bases, isHeld),
		Owed:       w.epochs.overlap(expired),
	}
}

// IsZero reports whether every retained state can be shown.
func (k Lack) IsZero() bool { return len(k.Unreplayed)+len(k.Bases) == 0 }

// NeedsOthers reports whether replaying alone cannot make up for the lack.
func (k Lack) NeedsOthers() bool { return len(k.Epochs)+len(k.Bases) > 0 }

// Covers reports whether a ledger that lacks k has nothing to give to one that lacks other.
func (k Lack) Covers(other Lack) bool {
	isHeld := func(size uint64) bool { return !k.Unreplayed.passThrough(size) && !slices.Contains(k.Bases, size) }
	return k.Epochs.covers(other.Epochs) && !slices.ContainsFunc(other.Bases, isHeld) && (k.Owed || !other.Owed)
}

func (k Lack) String() string {
	var parts []string
	if len(k.Epochs) > 0 {
		parts = append(parts, "epochs "+k.Epochs.String())
	}
	if !k.Epochs.covers(k.Unreplayed) {
		parts = append(parts, "the states within epochs "+k.Unreplayed.String())
	}
	if len(k.Bases) > 0 {
		parts = append(parts, fmt.Sprint("the states of snapshots or of the horizon at epochs ", k.Bases))
	}
	return strings.Join(parts, "; ")
}

// savedBases returns the bases as of the last checkpoint. A crash cannot take those back.
func (hist *History) savedBases() []uint64 {
	limits, policy := hist.savedLimitsAndPolicy()
	return limits.bases(policy)
}

func (hist *History) savedLimitsAndPolicy() (Limits, *state.Policy) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.savedLimits, hist.saved.State.Policy
}

// savedWarmFrom returns the last of them.
func (hist *History) savedWarmFrom() uint64 {
	limits := hist.savedBounds()
	return limits.warmFrom()
}

// bases returns, in order, the sizes of the states from which all that a ledger keeps follows.
func (m *Limits) bases(policy *state.Policy) []uint64 { return m.basesBefore(m.warmFrom(), policy) }

// basesBefore returns the sizes of the snapshots before a size that are not cold, and then that size.
func (m *Limits) basesBefore(size uint64, policy *state.Policy) []uint64 {
	sizes := []uint64{size}
	for _, s := range policy.Snapshots {
		if s.Size > 0 && s.Size < size && !m.chain.Holds(s.Size) {
			sizes = append(sizes, s.Size)
		}
	}
	slices.Sort(sizes)
	return slices.Compact(sizes)
}

// ReplayStart shows the first state, of at least a size and the horizon, from which no wanted run goes on.
// It fails with ErrWanted unless what it passes over is lost.
func (a Archive) ReplayStart(size, head uint64) (*proof.Horizon, error) {
	size, err := a.passColdLoss(max(size, a.Past.history.Horizon()))
	if err != nil {
		return nil, err
	}
	for unreplayed := a.Past.history.Lack().Unreplayed; unreplayed.has(size); {
		if !a.Past.db.Sought() {
			return nil, ErrWanted
		}
		s, _ := unreplayed.from(size)
		size = s.To
	}
	return a.startProof(size, head)
}

// passColdLoss returns a size if a replay can go on from it, and else the start of the first later run from which one can.
func (a Archive) passColdLoss(size uint64) (uint64, error) {
	for {
		h, isCold := a.Past.coldAt(size)
		if !isCold {
			return size, nil
		}
		_, err := a.view(size)
		if err == nil {
			_, err = a.Epochs(size, size+1)
		}
		if !errors.Is(err, ErrLost) {
			return size, err
		}
		run, _ := h.Run(size)
		size = run.To
	}
}

// hasPolicy reports whether that of the last checkpoint is known. Only a salvaged history may lack it.
func (hist *History) hasPolicy() bool {
	_, policy := hist.savedLimitsAndPolicy()
	return policy != nil
}
