package state

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Any job may sign the next structure of any slot. The one that had the slot is then where a copy of a home is
// whose counter has been used, and loses only its holds. So the choice can be left to the servers, a job never says
// goodbye, and a killed one leaves nothing that the next does not replace. See journal/countersigning-jobs.md.

// A tenancy is a slot's counter, and who used it last.
type tenancy struct {
	counter     uint32
	job         format.Hash // of its credential
	incarnation format.Incarnation
}

func (t *tenancy) Code(c *codec.Coder) {
	codec.Uint(c, &t.counter)
	t.job.Code(c)
	codec.Uint(c, &t.incarnation)
}

// TenancyTag names a slot's record in the registry. Its value starts with the slot's counter.
func TenancyTag(slot format.DeviceID) format.Tag { return recordTag('j', uint32(slot), 0) }

// Counter returns that of the latest structure of a device, or in a job's slot.
func (s *State) Counter(w *merkle.Walk, d format.DeviceID) uint32 {
	if !d.IsJob() {
		return s.Vector.At(d.Slot())
	}
	var t tenancy
	s.record(w, TenancyTag(d), &t)
	return t.counter
}

// Tenant returns the hash of the credential that last signed in a slot, or zeros.
func (s *State) Tenant(w *merkle.Walk, slot format.DeviceID) format.Hash {
	var t tenancy
	s.record(w, TenancyTag(slot), &t)
	return t.job
}

// applyJob is Apply for a job's structure.
func (e *EpochBuilder) applyJob(s *format.Structure, h format.Hash, void bool) (format.Result, error) {
	if !s.Device.IsJob() || s.Op == format.OpAmend || s.Declares {
		return format.Result{}, ErrNotEnrolled
	}
	record := e.device(e.walk, s.Device)
	var last tenancy
	e.record(e.walk, TenancyTag(s.Device), &last)
	if !isNext(s, last.counter, record.Last) {
		return format.Result{}, ErrNotNext
	}
	if err := e.CheckToken(e.walk, &s.Job.Token, e.header.Date); err != nil {
		return format.Result{}, err
	}
	next := tenancy{s.Counter, s.Job.Hash(), s.Incarnation}
	if next.job != last.job && !s.Job.IsCertified(e.Policy.FS) {
		return format.Result{}, ErrUncertified
	}
	// Incarnations are public, so a job could otherwise use or release the holds of an earlier one.
	isNewRun := next.job != last.job || next.incarnation != last.incarnation
	var result format.Result
	if isNewRun && len(e.holders(e.walk, s.Device).of(s.Incarnation).serials) > 0 {
		result.Status = format.Void
		record.Void = s.Counter
		next.incarnation = 0
	} else {
		result = e.outcomeInTime(s, &record.DeviceRecord, void)
	}
	if e.tooEarly {
		return format.Result{}, ErrTooEarly
	}
	e.setRecord(e.walk, TenancyTag(s.Device), &next)
	e.count(s, h, &record, result)
	return result, nil
}

// breakEarlierTenants removes the holds that killed jobs have left in a job's slot, if their terms are over. Most are never in anybody's way.
func (e *EpochBuilder) breakEarlierTenants(s *format.Structure, b budget) {
	for _, h := range e.holders(e.walk, s.Device) {
		if h.id == s.Incarnation || h.renewed > e.header.QuorumAged {
			continue
		}
		for _, serial := range h.serials {
			if b.spent() {
				return
			}
			e.removeHold(format.HoldID{Device: s.Device, Incarnation: h.id, Serial: serial})
		}
	}
}

// tokenOf returns the grant that limits a structure, or nil.
func tokenOf(s *format.Structure) *format.TokenGrant {
	if s.Job == nil {
		return nil
	}
	return &s.Job.Token
}

// UserOf returns the user on whose account a structure is. The policy must list its principal.
func (p *Policy) UserOf(s *format.Structure) format.UserID { return p.Devices[s.Principal()].User }

// Signed reports whether signatures lead from one of the policy's devices to a
// counted structure. It does not say whether the device or the token still works.
func (p *Policy) Signed(s *format.Structure) bool {
	claim := format.StructureClaim(p.FS, s.Hash())
	if job := s.Job; job != nil {
		return p.SignedByMaker(&job.Token) && job.IsCertified(p.FS) && job.Key.Signed(claim, s.Signature)
	}
	return int(s.Device) < len(p.Devices) && p.Devices[s.Device].Key.Signed(claim, s.Signature)
}

// Countersigned returns the largest size of the history that as many users as must vouch have signed a view of.
// One of them is honest, and her seen size stays below the fork on any other branch.
func (p *Policy) Countersigned(seen format.Seen) uint64 {
	type sighting struct {
		user format.UserID
		size uint64
	}
	best := make([]sighting, p.timekeepers()) // of distinct users, largest first
	for device, size := range seen.All() {
		if size <= best[len(best)-1].size {
			continue
		}
		user, counts := p.timekeeper(device)
		i := slices.IndexFunc(best, func(s sighting) bool { return s.user == user })
		if i < 0 {
			i = len(best) - 1
		}
		if counts && size > best[i].size {
			best[i] = sighting{user, size}
			slices.SortFunc(best, func(a, b sighting) int { return cmp.Compare(b.size, a.size) })
		}
	}
	return best[len(best)-1].size
}

// ListenersCountersign reports whether the named listeners alone are enough to countersign.
func (p *Policy) ListenersCountersign() bool {
	users := map[format.UserID]bool{}
	for _, l := range p.Listeners {
		if user, counts := p.timekeeper(l.Device); counts {
			users[user] = true
		}
	}
	return len(users) >= p.timekeepers()
}
