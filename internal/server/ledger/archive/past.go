package archive

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
)

// A Past shows any epoch or state that is retained, be it in memory, warm or cold. It is safe for concurrent use.
type Past struct {
	db      *store.DB
	history *tip.History
	views   ViewCache
	replays Cache[uint64, *proof.Epoch]
	epochs  Cache[uint64, *epoch.Epoch]
	shared  *sharedPast
}

// NewPast returns that of a history.
func NewPast(db *store.DB, history *tip.History) *Past {
	past := &Past{db: db, history: history, shared: new(sharedPast)}
	past.views.building = make(chan struct{}, viewBuilders)
	return past
}

// sharedPast is what a Past shares with those that Over makes of it.
type sharedPast struct {
	pages     Cache[format.Hash, []byte] // of cold history
	hugePages Cache[pageName, []byte]
	migrating sync.Mutex    // held to make an undo log by replay
	floor     atomic.Uint64 // Prune has deleted nothing from this checkpoint on

	copies atomic.Pointer[[]uint64] // the sizes of the cold snapshots that the last Prune has spared
}

// Over returns the same past as another handle and its history see it. It caches its own states.
func (past *Past) Over(db *store.DB, history *tip.History) *Past {
	other := NewPast(db, history)
	other.shared = past.shared
	return other
}

// Header returns that of an epoch.
func (past *Past) Header(number uint64) (format.Header, error) {
	header, err := past.history.WarmHeader(number)
	if !isElsewhere(err) {
		return header, err
	}
	h, isCold := past.ColdAt(number + 1)
	if !isCold {
		return header, err
	}
	var e ColdEpoch
	_, err = past.coldRecord(h, number+1, store.Key(KeyEpoch, number), &e)
	if err == nil && !past.history.IsTrueHeader(&e.Header, number) {
		err = cmp.Or(past.db.Err(), ErrColdLost)
	}
	return e.Header, err
}

// StoredEpoch returns one that is in a checkpoint, be it warm or cold.
func (past *Past) StoredEpoch(number uint64) (*epoch.Epoch, error) {
	e, err := past.db.ReadEpoch(number)
	if !isElsewhere(err) {
		return e, err
	}
	h, isCold := past.ColdAt(number)
	if !isCold {
		return e, err
	}
	e, err = past.EpochIn(h, number)
	if err == nil && !past.history.IsTrue(e, number) {
		return nil, cmp.Or(past.db.Err(), ErrColdLost)
	}
	return e, err
}

// HeaderProof proves that an epoch is in the history at a size.
func (past *Past) HeaderProof(number, in uint64) (proof.HeaderProof, error) {
	h, err := past.Header(number)
	return proof.HeaderProof{Before: past.history.Frontier(number), Header: h, After: past.history.ConsistencyPath(number+1, in)}, err
}

// TimeAttestation shows a structure as its device's word on a horizon that it had accepted.
func (past *Past) TimeAttestation(s *format.Structure, horizon uint64) (proof.TimeAttestation, error) {
	accepted := s.AcceptedSize()
	mark := proof.TimeAttestation{Structure: *s, ToView: past.history.ConsistencyPath(accepted, s.View.Size)}
	if accepted == horizon {
		return mark, nil
	}
	h, err := past.Header(accepted - 1)
	mark.Accepted = &proof.Step{Gap: past.history.ConsistencyPath(horizon, accepted-1), Header: h}
	return mark, err
}

// Epoch returns an epoch with its structures.
func (past *Past) Epoch(number uint64) (*epoch.Epoch, error) {
	e := past.history.RecentEpoch(number)
	if e != nil && e.State != nil && e.HasRecords() {
		return e, nil
	}
	return past.StoredEpoch(number)
}

// Records returns the epochs between two sizes that have not expired, or as
// many of the last as suit one message.
func (past *Past) Records(from, to, head uint64) (*proof.Records, error) {
	r, first := &proof.Records{After: past.history.ConsistencyPath(to, head)}, to
	from = max(from, past.history.Horizon())
	for bytes := 0; first > from && len(r.Epochs) < proof.MaxEpochs && bytes < MessageBytes; first-- {
		e, err := past.Epoch(first - 1)
		if err != nil {
			return nil, err
		}
		r.Epochs, bytes = append(r.Epochs, proof.Record{Header: e.Header, Counted: e.Counted}), bytes+epoch.SizeOf(e.Counted)
	}
	slices.Reverse(r.Epochs)
	r.Before = past.history.Frontier(first)
	return r, nil
}

// sharedEpoch is Epoch for one that may hold thousands of saves that await their
// answers. Reading it anew for each would take minutes.
func (past *Past) sharedEpoch(number uint64) (*epoch.Epoch, error) {
	if past.history.Recent(number + 1) {
		return past.Epoch(number)
	}
	return past.epochs.get(number, func() (*epoch.Epoch, int, error) {
		e, err := past.StoredEpoch(number)
		if err != nil {
			return nil, 0, err
		}
		return e, epoch.HeaderBytes + epoch.SizeOf(e.Counted), nil
	})
}

// Age empties the caches that nobody has used for a while.
func (past *Past) Age() {
	past.views.Age()
	past.replays.age()
	past.history.Witnesses.Age(past.history.Horizon())
	past.epochs.age()
	past.shared.pages.age()
	past.shared.hugePages.age()
}

// NoteFloor is called before anything is deleted that lies before a checkpoint.
func (past *Past) NoteFloor(checkpoint uint64) { past.shared.floor.Store(checkpoint) }

// NoteCopies gives the sizes of the cold snapshots whose copies are spared.
func (past *Past) NoteCopies(sizes []uint64) { past.shared.copies.Store(&sizes) }

// Forget empties the caches of old states, of epochs and of cold history. Nothing else may use the past meanwhile.
func (past *Past) Forget() {
	past.views.clear()
	past.shared.pages.shrink(0)
	past.shared.hugePages.clear()
	past.epochs.shrink(0)
}
