package tip

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A Pending is what lies between the last checkpoint and the tip.
type Pending struct {
	From, To *epoch.Epoch
	Epochs   []*epoch.Epoch // after from
	Target   *store.Target
	IsIdle   bool // nothing has changed
	vouches  *[]format.Vouch
}

// SavedLimits returns the limits of the last checkpoint, by which Prune goes.
func (hist *History) SavedLimits() epoch.Limits {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.savedLimits
}

// LastSaved returns the history as of the last checkpoint, with no state in memory. It reads the rest through a handle.
func (hist *History) LastSaved(db *store.DB) *History {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	d := NewHistory(db)
	d.policies = hist.policies
	d.limits = hist.savedLimits
	d.savedLimits = hist.savedLimits
	d.amendments = slices.Clip(hist.amendments)
	d.saved = &epoch.Epoch{Header: hist.saved.Header, State: &state.State{Policy: hist.saved.State.Policy}}
	d.recent = []*epoch.Epoch{d.saved}
	d.shown.Store(d.saved)
	d.subtrees = subtreesOnDisk()
	return d
}

// SinceCheckpoint returns the epochs that are not on disk yet.
func (hist *History) SinceCheckpoint() []*epoch.Epoch {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return slices.Clone(hist.unsaved())
}

// Backlog estimates how much is not yet in a checkpoint, in units of Weight.
func (hist *History) Backlog() int {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.weight + int(hist.tip().Size()-hist.saved.Size())
}

func (hist *History) unsaved() []*epoch.Epoch {
	return hist.recent[hist.saved.Size()-hist.recent[0].Header.Number:]
}

// Saved returns the size of the history at the last checkpoint.
func (hist *History) Saved() uint64 {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.saved.Size()
}

// SavedHorizon is the Horizon of the last checkpoint, which Prune and Contents go by.
func (hist *History) SavedHorizon() uint64 { return max(hist.SavedLimits().Horizon, 1) }

// Durable returns the log index of the last checkpoint.
func (hist *History) Durable() uint64 {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.savedIndex
}

// ToSave returns what the next checkpoint must hold, given the owners of the pins at the tip.
func (hist *History) ToSave(owners epoch.PinTable) *Pending {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	p := &Pending{From: hist.saved, To: hist.tip(), Epochs: hist.unsaved(), vouches: hist.vouches.Load()}
	p.IsIdle = p.vouches == hist.savedVouches && hist.index == hist.savedIndex && len(p.Epochs) == 0
	p.Target = &store.Target{
		Head: format.Head{Size: p.To.Size()}, Entry: store.LogPosition{Index: hist.index, Term: hist.term},
		Limits: hist.limits, Ages: hist.ages, Owners: owners, Vouches: *p.vouches, Partial: hist.partial,
	}
	return p
}

// MarkSaved notes that the checkpoint is on disk, so that old epochs may leave memory.
func (hist *History) MarkSaved(p *Pending) {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	hist.saved, hist.savedIndex, hist.savedLimits, hist.savedVouches = p.To, p.Target.Index(), p.Target.Limits, p.vouches
	hist.trim()
}

// Target returns the last checkpoint.
func (hist *History) Target() (*store.Target, error) {
	disk := hist.db.Pebble.NewSnapshot()
	defer disk.Close()
	t, err := store.ReadTarget(disk)
	if err != nil {
		return nil, err
	}
	t.Head = hist.Head(t.Head.Size)
	return t, hist.db.Err()
}

// Lack returns that as of the last checkpoint.
func (hist *History) Lack() store.Lack {
	w := hist.db.Wanted()
	if len(w.Epochs)+len(w.Unreplayed) == 0 {
		return store.Lack{}
	}
	bases := hist.SavedBases()
	expired := epoch.Span{From: 0, To: bases[len(bases)-1]} // or cold
	isHeld := func(size uint64) bool { return !w.Unreplayed.PassThrough(size) }
	return store.Lack{
		Epochs:     w.Epochs.Without(expired),
		Unreplayed: w.Unreplayed.Without(expired),
		Bases:      slices.DeleteFunc(bases, isHeld),
		Owed:       w.Epochs.Overlap(expired),
	}
}

// SavedBases returns the bases as of the last checkpoint. A crash cannot take those back.
func (hist *History) SavedBases() []uint64 {
	limits, policy := hist.SavedLimitsAndPolicy()
	return limits.Bases(policy)
}

// SavedLimitsAndPolicy returns those of the last checkpoint.
func (hist *History) SavedLimitsAndPolicy() (epoch.Limits, *state.Policy) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.savedLimits, hist.saved.State.Policy
}

// SavedWarmFrom returns the last of them.
func (hist *History) SavedWarmFrom() uint64 {
	limits := hist.SavedLimits()
	return limits.WarmFrom()
}

// HasPolicy reports whether that of the last checkpoint is known. Only a salvaged history may lack it.
func (hist *History) HasPolicy() bool {
	_, policy := hist.SavedLimitsAndPolicy()
	return policy != nil
}
