package apply

import (
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
	"forkguard.dev/forkguard/internal/server/ledger/tree"
)

// A Writer is all that changes a ledger's tip. Only one goroutine may apply.
type Writer struct {
	db      *store.DB
	history *tip.History
	tree    *tree.Tree

	applying  sync.Mutex // held for the whole of an entry, so that a checkpoint finds the owners at its tip
	owners    pinOwners
	demand    replayDemand
	usualCost usualCost
	rooms     merkle.Spares
	finishing [4]func() // each returns once the walk of one of the last epochs has been released
}

// NewWriter returns one that adds to a history, and keeps the states in a tree.
func NewWriter(db *store.DB, history *tip.History, tree *tree.Tree) *Writer {
	return &Writer{db: db, history: history, tree: tree}
}

// Apply makes epochs of one entry of the log, and returns them. Structures
// that have no place are left out: most are ones that were proposed twice.
// A ledger that has Halted, even in the course of this entry, makes none.
func (wr *Writer) Apply(index uint64, items []epoch.Item) []*epoch.Epoch {
	wr.applying.Lock()
	defer wr.applying.Unlock()
	if wr.tree.Halted() {
		return nil
	}
	var (
		made   []*epoch.Epoch
		form   = formAfter(&wr.history.Tip().Header, items)
		b      = wr.begin(wr.history.Tip(), nil, form)
		began  = time.Now()
		used   usage
		left   = structuresOf(items)
		opened int // of those
	)
	limits, ages := wr.history.LimitsAndAges()
	beginNext := func() {
		made = append(made, b.end(nil, 0))
		b = wr.begin(made[len(made)-1], made, form)
		b.makeRoom(len(left))
		opened = 0
	}
	b.makeRoom(len(left))
	for i := range items {
		ages.Cast(items[i].Age, b.apply.Policy)
		if limits.Raise(items[i].Limits) {
			_, ages.HorizonDate = ages.Agreed(b.apply.Policy)
		}
		limits.Cool(&items[i], b.apply.Policy)
		for j := range items[i].Entries {
			entry := &items[i].Entries[j]
			if used.exhausted(b.apply.Policy, &entry.Structure) {
				left, opened = left[1:], max(opened-1, 0)
				continue
			}
			if b.fullFor(&entry.Structure) {
				beginNext()
			}
			if opened == 0 {
				opened = b.openAhead(left)
			}
			left, opened = left[1:], opened-1
			cost := b.add(entry, entry.Void || limits.Voids(entry, b.apply.Policy) || entry.LacksGrants(b.apply.Policy))
			used.add(b.apply.Policy, entry.Structure.Principal(), cost)
			wr.usualCost.note(&entry.Structure, cost)
		}
		for j := range items[i].Releases {
			if b.cost > epochCost {
				beginNext()
			}
			b.release(&items[i].Releases[j])
		}
	}
	made = append(made, b.end(items, limits.Horizon))
	if wr.tree.Halted() {
		return nil
	}
	made[len(made)-1].Took = time.Since(began)

	for _, e := range made {
		e.TreeBytes, e.Unflushed = wr.tree.Bytes(), wr.tree.UnflushedBytes()
	}
	oldest := wr.history.PublishEntry(index, made, limits, ages)
	for _, e := range made {
		if len(e.Counted) > 0 {
			wr.tree.Tries.Reclaim(oldest)
		}
	}
	return made
}

// Skip passes an entry of the log that makes no epoch, so that the log can drop it.
func (wr *Writer) Skip(index uint64) {
	if !wr.tree.Halted() {
		wr.history.SkipEntry(index)
	}
}

// BetweenEntries calls do while nothing is being applied, with the owners of the pins at the tip.
func (wr *Writer) BetweenEntries(do func(owners epoch.PinTable)) {
	wr.applying.Lock()
	defer wr.applying.Unlock()
	do(wr.owners.snapshot())
}

// epochBuilder is an epoch in the making.
type epochBuilder struct {
	*epoch.Epoch
	writer *Writer
	before *epoch.Epoch
	form   headerForm
	walk   merkle.Walk
	apply  *state.EpochBuilder
	edited [2]*merkle.Node // the roots, once they are stored
	cost   int             // of its structures
	stray  int             // about how many bytes the walk has seen for structures that were left out
}

// begin starts the epoch after before. unpublished are those up to it that the
// ledger does not hold yet.
func (wr *Writer) begin(before *epoch.Epoch, unpublished []*epoch.Epoch, form headerForm) *epochBuilder {
	b := &epochBuilder{Epoch: new(epoch.Epoch), writer: wr, before: before, form: form}
	b.walk.RecordIn(&wr.rooms)
	b.apply = before.State.Begin(&b.walk, &before.Header, func() format.Head {
		line := wr.history.Frontier(before.Size() - uint64(len(unpublished)))
		for _, e := range unpublished {
			line.Append(&e.Header)
		}
		return line.Head()
	})
	return b
}

// makeRoom is for at most so many structures.
func (b *epochBuilder) makeRoom(structures int) {
	count := min(structures, epochWeight)
	b.Counted = slices.Grow(b.Counted, count)
	b.Costs = slices.Grow(b.Costs, count)
	b.Bytes = slices.Grow(b.Bytes, count)
	b.apply.Expect(count)
}

// fullFor reports whether a structure must begin another epoch.
func (b *epochBuilder) fullFor(s *format.Structure) bool {
	return b.cost > epochCost || b.Weight > 0 && b.Weight+epoch.Weight(s) > epochWeight
}

// add applies an entry, if it has a place, and returns what it cost.
func (b *epochBuilder) add(entry *epoch.Entry, void bool) (cost int) {
	s := &entry.Structure
	before := b.walk.Cost()
	recorded := b.walk.Recorded()
	b.apply.UnagedFrom = entry.UnagedFrom
	result, err := b.apply.Apply(s, entry.StructureHash(), void)
	if err == state.ErrTooEarly && entry.VoidsEarly {
		result, err = b.apply.Apply(s, s.Hash(), true)
	}
	cost = b.walk.Cost() - before + state.StructureSize(s)
	if err != nil {
		b.stray += b.walk.Recorded() - recorded
		return cost
	}
	if result.Status == format.Void {
		s = new(s.Redact()) // all that anyone is ever shown of it comes from b.Counted
	}
	b.Counted = append(b.Counted, format.Counted{Structure: *s, Result: result})
	b.Costs = append(b.Costs, cost)
	b.Bytes = append(b.Bytes, b.walk.Recorded()-recorded+state.StructureSize(s))
	b.cost += cost
	b.Weight += max(epoch.Weight(s), cost/epoch.CostPerWeight)
	if s.Op == format.OpAmend && result.Status == format.OK {
		b.keepGrants(entry.Grants)
	}
	return cost
}

// keepGrants takes the grants of an amendment that has applied. One of a key that does
// not exist yet is dropped, or it would take the place of the true one.
func (b *epochBuilder) keepGrants(grants []format.Grant) {
	p := b.apply.Policy
	for _, g := range grants {
		if int(g.Key) < len(p.Keys) && int(g.Device) < len(p.Devices) {
			b.Grants = append(b.Grants, g)
		}
	}
}

// end finishes the epoch. Only the last one of an entry is given its items, and so has tickets.
func (b *epochBuilder) end(items []epoch.Item, horizon uint64) *epoch.Epoch {
	var finishCommit func()
	e, tree, version := b.Epoch, b.writer.tree, b.before.Version
	var ending state.Ending
	chores := b.prepareEnding(items, horizon, &ending)
	if len(e.Counted) > 0 && !tree.Halted() {
		b.edited = [2]*merkle.Node{b.apply.Files, b.apply.Registry}
		version, finishCommit = tree.Tries.Commit(&b.walk, b.edited, b.endingLanes(), chores...)
	} else {
		for _, chore := range chores {
			chore()
		}
	}
	if b.form != beforePins {
		e.Header, e.List = b.apply.End(ending)
	} else {
		e.Header, e.List = b.apply.EndAs(&format.Header{Tickets: e.Tickets.Root()}, &e.Pins)
	}
	e.Pins = b.apply.PinChanges
	e.State, e.Raised = new(b.apply.State), b.apply.Raised
	e.Amendments = b.apply.Amendments
	e.SetVersion(version)
	b.finishWalk(finishCommit)
	return e
}

// An entry of the log that is heavier than this becomes several epochs.
const epochWeight = format.MaxChanges

// Prefetch reads from disk what admitting a structure will look at, so that nobody does that under a lock.
// It does not wait for what only applying it will need.
func (wr *Writer) Prefetch(s *format.Structure) {
	if wr.tree.PageStats().Bytes == 0 {
		return
	}
	tip := wr.history.Tip()
	tip.Version.Hint(waysOf(s))
	tip.Device(s.Device)
	if tip.Header.Holders > 0 {
		tip.BlockingHolds(s)
	}
	if s.Renewal != nil {
		tip.Releases(s)
	}
}
