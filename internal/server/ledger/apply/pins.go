package apply

import (
	"iter"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A ticket pins the head that ends with its epoch, for its device, until that device has signed a view
// at least as large. Nothing else ends a pin. A job's ticket pins nothing.
// The history shows only which heads are pinned. For whom is
// known from the log's items, so it is replicated like the limits, and travels in every Target.
//
// A head is dropped only when its last known owner has passed it. So one whose owners are lost stays for ever,
// which costs 36 bytes. Dropping it would raise a false alarm.

const (
	// maxLag is how far a base could be behind its epoch, before there were touch lists.
	maxLag = 512
	// releaseCost is more than a release adds to a replay, with the proof of its view.
	releaseCost = 1 << 10
	// roomForPins is the least by which a device's list grows.
	roomForPins = 32
)

// pinOwners is the table at the tip. It is safe for concurrent use.
type pinOwners struct {
	mu sync.Mutex
	epoch.PinTable
	counts ownerCounts
	// ticketed are owners of the last epoch that the table has yet to take in. Its header does not depend on them.
	ticketed []format.DeviceID
	touched  uint64 // means nothing: it keeps the compiler from dropping reads
}

// lock leaves the table whole.
func (o *pinOwners) lock() {
	o.mu.Lock()
	if len(o.ticketed) > 0 {
		o.addTickets()
	}
}

// settle spares the next caller the work of lock.
func (o *pinOwners) settle() {
	o.lock()
	defer o.mu.Unlock()
}

func (o *pinOwners) snapshot() epoch.PinTable {
	o.lock()
	defer o.mu.Unlock()
	return epoch.PinTable{Size: o.Size, ByDevice: slices.Clone(o.ByDevice)}
}

func (o *pinOwners) restore(t epoch.PinTable) {
	o.lock()
	defer o.mu.Unlock()
	o.PinTable = epoch.PinTable{Size: t.Size, ByDevice: make([][]uint64, len(t.ByDevice))}
	o.counts = ownerCounts{}
	for device, sizes := range t.ByDevice {
		o.ByDevice[device] = slices.Clone(sizes)
		for _, size := range sizes {
			o.counts.add(size, 1)
		}
	}
}

// advance takes the table through the epoch after before, which has the views of some devices and tickets of some.
// It says whether that epoch lists the head before it, and which heads it drops.
func (o *pinOwners) advance(before *epoch.Epoch, views iter.Seq2[format.DeviceID, uint64], ticketed []format.DeviceID) (adds bool, drops []uint64) {
	o.lock()
	defer o.mu.Unlock()
	for device := range views {
		o.touch(device, 0)
	}
	for device, size := range views {
		if sizes := o.Of(device); len(sizes) > 0 && sizes[0] <= size && size > before.State.Tally.Seen.At(device) {
			drops = o.pass(device, size, drops)
		}
	}
	drops = slices.DeleteFunc(drops, func(size uint64) bool {
		_, isListed := before.State.Tally.Pins.Root(size)
		return !isListed
	})
	slices.Sort(drops)
	// A cluster can be rebuilt from a ledger that had followed epochs without their items.
	ownersAreLost := o.Size != before.Size() && before.Header.Pinning
	adds = o.counts.of(before.Size()) > 0 || ownersAreLost
	o.Size, o.ticketed = before.Size()+1, ticketed
	return adds, drops
}

func (o *pinOwners) addTickets() {
	for _, device := range o.ticketed {
		o.touch(device, len(o.Of(device))-1)
	}
	owners := 0
	for _, device := range o.ticketed {
		sizes := o.Of(device)
		if device >= format.FirstJob || len(sizes) > 0 && sizes[len(sizes)-1] >= o.Size {
			continue
		}
		if len(sizes) == cap(sizes) {
			sizes = slices.Grow(sizes, max(len(sizes), roomForPins))
		}
		o.Set(device, append(sizes, o.Size))
		owners++
	}
	if owners > 0 {
		o.counts.add(o.Size, owners)
	}
	o.ticketed = nil
}

// touch reads a place in a list that is about to change, so that the processor waits for many at once.
func (o *pinOwners) touch(device format.DeviceID, place int) {
	if sizes := o.Of(device); len(sizes) > 0 {
		o.touched += sizes[place]
	}
}

// pass ends a device's pins up to a size, and appends the sizes that then have no owner.
func (o *pinOwners) pass(device format.DeviceID, seen uint64, unowned []uint64) []uint64 {
	for sizes := o.Of(device); len(sizes) > 0 && sizes[0] <= seen; sizes = sizes[1:] {
		o.ByDevice[device] = sizes[1:]
		if o.counts.add(sizes[0], -1) == 0 {
			unowned = append(unowned, sizes[0])
		}
	}
	return unowned
}

// PinsOf returns the sizes that are pinned for a device, rising. The caller must not change them.
func (wr *Writer) PinsOf(device format.DeviceID) []uint64 {
	wr.owners.lock()
	defer wr.owners.mu.Unlock()
	return slices.Clip(wr.owners.Of(device))
}

// release applies one, unless it says nothing new or has no place.
func (b *epochBuilder) release(r *format.Release) {
	if r.View.Size > b.apply.Seen(r.Device) && b.apply.Release(r) == nil {
		b.cost += releaseCost
	}
}

// prepareEnding returns the parts of an epoch's end that do not touch the tree. They can be done side by side, and set ending.
func (b *epochBuilder) prepareEnding(items []epoch.Item, horizon uint64, ending *state.Ending) (chores []func()) {
	seeToPins := func() {
		b.takeTickets(items)
		ending.Tickets = b.Tickets.Root()
		if b.form == beforeLists {
			ending.Base = b.oldBase(items, horizon)
		}
		if b.form != beforePins {
			ending.Adds, ending.Drops = b.writer.owners.advance(b.before, b.apply.Views(), b.Pinned)
		}
	}
	return append([]func(){seeToPins}, b.apply.Chores()...)
}

// takeTickets notes what the items say of their tickets.
func (b *epochBuilder) takeTickets(items []epoch.Item) {
	roots, tickets := make([]format.Hash, len(items)), 0
	for i := range items {
		tickets += len(items[i].Pinned)
	}
	b.Pinned = slices.Grow(b.Pinned, tickets)
	for i := range items {
		item := &items[i]
		roots[i] = item.Tickets
		b.Pinned = append(b.Pinned, item.Pinned...)
		if len(item.Entries) > 0 || item.Late {
			b.Proposers = append(b.Proposers, item.Node)
		}
	}
	b.Tickets = format.NewMerkleList(roots)
}

// oldBase returns the base that a version from before touch lists gave the epoch.
func (b *epochBuilder) oldBase(items []epoch.Item, horizon uint64) uint64 {
	base := b.before.Size() - b.before.Header.Lag
	for i := range items {
		base = max(base, items[i].Base)
	}
	if base < horizon || base+maxLag <= b.before.Size() {
		return b.before.Size() + 1
	}
	return base
}

// A headerForm is one of those that versions have given their headers, oldest first.
type headerForm uint8

const (
	beforePins headerForm = iota
	beforeLists
	withLists
)

// formAfter returns the form of the epochs that some items make. A history never returns to an older one.
func formAfter(last *format.Header, items []epoch.Item) headerForm {
	hasLists := func(it epoch.Item) bool { return !it.BeforePins && !it.BeforeLists }
	switch {
	case last.Listing || slices.ContainsFunc(items, hasLists):
		return withLists
	case last.Pinning || slices.ContainsFunc(items, func(it epoch.Item) bool { return !it.BeforePins }):
		return beforeLists
	}
	return beforePins
}
