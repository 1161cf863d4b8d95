package state

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// The registry keeps leases and locks in three ways. Each device has a list of its
// incarnations, with the serial numbers of their holds. Each hold has a record of
// what it covers. And each is indexed by what it covers: see lease.go and lock.go.

// What one device may have in the state, whatever it does.
const (
	maxIncarnations = 32
	maxDeviceHolds  = 1024
)

// A holder is an incarnation that has at least one hold.
type holder struct {
	id      format.Incarnation
	renewed uint64 // the size of the history that ends with its last renewal
	serials []uint32
	lapsing []lapsingHold // those of serials that the last renewal did not renew
}

// A lapsingHold is kept, but its term runs from an earlier renewal than its incarnation's last.
type lapsingHold struct {
	serial  uint32
	renewed uint64
}

func (l *lapsingHold) Code(c *codec.Coder) {
	codec.Uint(c, &l.serial)
	codec.Uint(c, &l.renewed)
}

func (h *holder) Code(c *codec.Coder) {
	codec.Uint(c, &h.id)
	codec.Uint(c, &h.renewed)
	codec.Each(c, &h.serials, format.MaxHolds, codec.Uint)
}

// renewedAt returns the size of the history that ends with the last renewal of one hold.
func (h holder) renewedAt(serial uint32) uint64 {
	for _, l := range h.lapsing {
		if l.serial == serial {
			return l.renewed
		}
	}
	return h.renewed
}

// renew starts a new term at a size, for all holds but those that a renewal lets lapse.
func (h *holder) renew(r *format.Renewal, size uint64) {
	var lapsing []lapsingHold
	for _, serial := range r.Lapsing {
		if slices.Contains(r.Keep, serial) {
			lapsing = append(lapsing, lapsingHold{serial, h.renewedAt(serial)})
		}
	}
	h.lapsing = lapsing
	h.renewed = size
}

type holders []holder

// Code leaves out the lapsing holds if there are none, which gives the layout of earlier versions.
func (hs *holders) Code(c *codec.Coder) {
	codec.List(c, (*[]holder)(hs), maxIncarnations)
	anyLapse := slices.ContainsFunc(*hs, func(h holder) bool { return len(h.lapsing) > 0 })
	if c.More(anyLapse) {
		for i := range *hs {
			codec.List(c, &(*hs)[i].lapsing, format.MaxLapsing)
		}
	}
}

// of returns an incarnation's record, which is empty if it has no hold.
func (hs holders) of(id format.Incarnation) holder {
	for _, h := range hs {
		if h.id == id {
			return h
		}
	}
	return holder{id: id}
}

func holdersTag(d format.DeviceID) format.Tag { return recordTag('i', uint32(d), 0) }

func (s *State) holders(w *merkle.Walk, d format.DeviceID) (hs holders) {
	s.record(w, holdersTag(d), &hs)
	return hs
}

// setHolder replaces an incarnation's record, or removes one that has no hold left.
func (e *EpochBuilder) setHolder(d format.DeviceID, h holder) {
	hs := e.holders(e.walk, d)
	e.header.Holders -= uint32(len(hs))
	hs = slices.DeleteFunc(hs, func(other holder) bool { return other.id == h.id })
	if len(h.serials) > 0 {
		hs = append(hs, h)
	}
	e.header.Holders += uint32(len(hs))
	if len(hs) == 0 {
		e.removeRecord(holdersTag(d))
	} else {
		e.setRecord(e.walk, holdersTag(d), &hs)
	}
}

func (e *EpochBuilder) removeRecord(tag format.Tag) { e.Registry = e.walk.Set(e.Registry, tag, nil) }

// A hold is what one lease or lock covers.
type hold struct {
	kind     format.HoldKind
	path     format.Path  // of a lease; for a lock, see lockPath
	file     format.Stamp // of a lock
	writable bool         // its user could write there when it was taken
}

func (h *hold) Code(c *codec.Coder) {
	h.kind.Code(c)
	h.path.Code(c)
	codec.Uint(c, &h.file)
	c.Bool(&h.writable)
}

// keyTag returns a place in the registry for a key that is more than two numbers.
func keyTag(kind byte, key codec.Value) format.Tag {
	h := format.Sum(format.DomainRecord, codec.Append([]byte{kind}, key))
	return format.Tag(h[:])
}

func holdTag(id format.HoldID) format.Tag { return keyTag('h', &id) }

func holdID(s *format.Structure, serial uint32) format.HoldID {
	return format.HoldID{Device: s.Device, Incarnation: s.Incarnation, Serial: serial}
}

// removeHold takes a hold out of the state, wherever it is listed.
func (e *EpochBuilder) removeHold(id format.HoldID) {
	var h hold
	e.record(e.walk, holdTag(id), &h)
	e.removeRecord(holdTag(id))
	if h.kind.IsLock() {
		e.setLock(&h, format.Lock{HoldID: id})
	} else {
		e.indexLease(&h, id, nil, 0)
	}
	owner := e.holders(e.walk, id.Device).of(id.Incarnation)
	owner.serials = slices.DeleteFunc(owner.serials, func(serial uint32) bool { return serial == id.Serial })
	owner.lapsing = slices.DeleteFunc(owner.lapsing, func(l lapsingHold) bool { return l.serial == id.Serial })
	e.setHolder(id.Device, owner)
}

// missingHold returns the index of a serial number whose hold the structure's
// incarnation does not have, or -1.
func (e *EpochBuilder) missingHold(s *format.Structure, serials []uint32) int {
	if len(serials) == 0 {
		return -1
	}
	held := e.holders(e.walk, s.Device).of(s.Incarnation).serials
	return slices.IndexFunc(serials, func(serial uint32) bool { return !slices.Contains(held, serial) })
}

// Releases returns the holds that a seal's renewal does not keep.
func (s *State) Releases(w *merkle.Walk, by *format.Structure) (ids []format.HoldID) {
	for _, serial := range s.holders(w, by.Device).of(by.Incarnation).serials {
		if !slices.Contains(by.Renewal.Keep, serial) {
			ids = append(ids, holdID(by, serial))
		}
	}
	return ids
}

// renew applies a seal's renewal. One that the servers decline still releases.
func (e *EpochBuilder) renew(s *format.Structure, declined bool) format.Result {
	r := s.Renewal
	budget := newBudget(e.walk)
	for _, id := range e.Releases(e.walk, s) {
		// The next renewal releases the rest. This one must not renew them meanwhile,
		// since a node declines only what names a recalled lease.
		if budget.spent() {
			return format.Result{Status: format.Void}
		}
		e.removeHold(id)
	}
	if declined {
		return format.Result{Status: format.Void}
	}
	// A hold that was broken must stay so, or its holder would go on trusting it.
	if i := e.missingHold(s, r.Keep); i >= 0 {
		return format.Result{Status: format.Lost, Change: uint16(i)}
	}
	if i := e.forbiddenLock(s, budget); i >= 0 {
		return format.Result{Status: format.Lost, Change: uint16(i)}
	}
	status := format.OK
	if r.Acquire != nil {
		status = e.acquire(s, budget)
	}
	own := e.holders(e.walk, s.Device).of(s.Incarnation)
	own.renew(r, e.header.Number+1)
	e.setHolder(s.Device, own)
	if s.Job != nil && r.Acquire != nil {
		e.breakEarlierTenants(s, budget)
	}
	return format.Result{Status: status}
}

func (e *EpochBuilder) acquire(s *format.Structure, b budget) format.Status {
	t := s.Renewal.Acquire
	h, status := e.admitAcquire(e.walk, s)
	if status != format.OK {
		return status
	}
	if e.breakExpiredHolds(s, nil, b, e.walk.Cost()+MaxCost) != format.OK {
		return format.Locked
	}
	id := holdID(s, t.Serial)
	own := e.holders(e.walk, s.Device).of(s.Incarnation)
	isNew := !slices.Contains(own.serials, t.Serial)
	if isNew && (len(own.serials) == format.MaxHolds || len(e.holdsToEvict(e.walk, s)) > 0) {
		return format.Locked
	}
	if t.Kind.IsLock() {
		e.setLock(&h, format.Lock{HoldID: id, Ranges: t.Ranges})
	} else {
		e.indexLease(&h, id, leaseLeaf(id, t.Cutoff), format.NewStamp(s.Device, s.Counter, 0))
	}
	if isNew {
		e.setRecord(e.walk, holdTag(id), &h)
		own.serials = append(own.serials, t.Serial)
		e.setHolder(s.Device, own)
	}
	return format.OK
}

// admitAcquire returns the hold that a take asks for, if its user may have it.
func (s *State) admitAcquire(w *merkle.Walk, by *format.Structure) (hold, format.Status) {
	t := by.Renewal.Acquire
	var h hold
	kept := s.record(w, holdTag(holdID(by, t.Serial)), &h)
	switch {
	case by.Incarnation == 0, t.Kind.IsLock() && len(t.Ranges) == 0:
		return h, format.Invalid
	case kept && (!t.Kind.IsLock() || h.kind != t.Kind || h.file != t.File):
		return h, format.Invalid
	case !kept:
		var status format.Status
		if h, status = s.newHold(w, by, t); status != format.OK {
			return h, status
		}
	}
	exclusive := t.Kind == format.ExclusiveLease || slices.ContainsFunc(t.Ranges, func(r format.Range) bool { return r.Exclusive })
	if exclusive && !h.writable || kept && !s.Policy.mayLock(by.Principal(), &h, exclusive) {
		return h, format.Denied
	}
	return h, format.OK
}

func (s *State) newHold(w *merkle.Walk, by *format.Structure, t *format.Acquire) (hold, format.Status) {
	h := hold{kind: t.Kind, file: t.File}
	device, token := by.Principal(), tokenOf(by)
	if token != nil && !token.Covers(t.Path) {
		return h, format.Denied
	}
	entry := format.Entry{Kind: format.Dir}
	inside := t.Path // the directory whose rules say who may have it
	if len(t.Path) > 0 {
		ed := editor{walk: w, root: s.Files}
		leaf, status := ed.find(t.Path)
		if status != format.OK {
			return h, status
		}
		if leaf == nil {
			return h, format.NotFound
		}
		entry = decodeEntry(w.Value(leaf))
	}
	if entry.Kind != format.Dir {
		inside, _ = split(t.Path)
	}
	rule := s.Policy.Rule(inside)
	h.writable = s.Policy.MayWrite(device, rule) && s.Policy.tokenWrites(token, t.Path, rule)
	switch {
	case !s.Policy.mayReadInside(device, inside), !s.Policy.tokenPasses(token, inside), !s.Policy.tokenEnters(token, inside):
		return h, format.Denied
	case t.Kind.IsLock() && entry.ID != t.File:
		return h, format.Conflict
	case t.Kind.IsLock():
		h.path = s.Policy.lockPath(inside)
		return h, format.OK
	case entry.Kind != format.Dir:
		return h, format.NotDir
	case !s.Policy.Leasable(t.Path), t.Cutoff != 0 && !s.Policy.HasPartialLeases():
		return h, format.Invalid
	}
	h.path = t.Path
	return h, format.OK
}

// mayReadInside reports whether a device is given the keys for what is inside dir.
func (p *Policy) mayReadInside(id format.DeviceID, dir format.Path) bool {
	d := p.Device(id)
	return d != nil && (p.Administers(d.ID) || p.Contains(p.Zone(dir).Readers, d.User))
}

// holdsToEvict returns the holds that must go before a device has room for a new one:
// those of its other incarnation that was renewed longest ago.
func (s *State) holdsToEvict(w *merkle.Walk, by *format.Structure) (ids []format.HoldID) {
	var oldest *holder
	others, holds := 0, 0
	hs := s.holders(w, by.Device)
	for i := range hs {
		h := &hs[i]
		holds += len(h.serials)
		if h.id == by.Incarnation {
			continue
		}
		others++
		if oldest == nil || h.renewed < oldest.renewed {
			oldest = h
		}
	}
	if oldest == nil || others < maxIncarnations && holds < maxDeviceHolds {
		return nil
	}
	for _, serial := range oldest.serials {
		ids = append(ids, format.HoldID{Device: by.Device, Incarnation: oldest.id, Serial: serial})
	}
	return ids
}
