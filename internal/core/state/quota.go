package state

import (
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Quotas are in the policy, and each has a counter in the registry that apply keeps: see
// charge.go. So a refusal is verified like any other result. In every state, a quota's base
// and its counter add up to what a UsageCount of its entries gives.

func usageTag(id format.QuotaID) format.Tag { return recordTag('u', uint32(id), 0) }

func (s *State) usage(w *merkle.Walk, id format.QuotaID) (u format.Usage) {
	s.record(w, usageTag(id), &u)
	return u
}

// usages returns the counters that a query asks for.
func (s *State) usages(w *merkle.Walk, q *format.Query) []format.Usage {
	counters := make([]format.Usage, len(q.Quotas))
	for i, id := range q.Quotas {
		counters[i] = s.usage(w, id)
	}
	return counters
}

// A quotaIndex finds the quotas that are in force.
type quotaIndex struct {
	users map[format.UserID]*format.Quota
	dirs  *quotaDir // nil if no directory has one
}

// A quotaDir is a directory with a quota on it or below it.
type quotaDir struct {
	quota *format.Quota
	below map[format.Tag]*quotaDir
}

// with adds a quota at a path below d, which may be nil.
func (d *quotaDir) with(path format.Path, q *format.Quota) *quotaDir {
	if d == nil {
		d = &quotaDir{below: map[format.Tag]*quotaDir{}}
	}
	if len(path) == 0 {
		d.quota = q
	} else {
		d.below[path[0]] = d.below[path[0]].with(path[1:], q)
	}
	return d
}

func (d *quotaDir) find(path format.Path) *quotaDir {
	for i := 0; d != nil && i < len(path); i++ {
		d = d.below[path[i]]
	}
	return d
}

func (p *Policy) editQuotas(edits []format.Quota) error {
	return upsert(&p.Quotas, edits, "quota", func(_, q *format.Quota) (uint32, bool) {
		return uint32(q.ID), q.ID < format.MaxQuotas && int(q.User) < len(p.Users) && p.Settings.Apply >= format.ApplyTokens
	})
}

// findQuotaDirs refuses a quota for a directory that is not there.
func (e *EpochBuilder) findQuotaDirs(quotas []format.Quota, limit int) format.Status {
	for i := range quotas {
		if e.walk.Cost() > limit {
			return format.TooLarge
		}
		if _, status := descend(e.walk, e.Files, quotas[i].Path, nil); status != format.OK {
			return status
		}
	}
	return format.OK
}

func (p *Policy) indexQuotas() error {
	p.quotas = quotaIndex{}
	for i := range p.Quotas {
		switch q := &p.Quotas[i]; {
		case !q.InForce():
		case p.QuotaLike(q) != nil:
			return errors.New("two quotas for one user or directory")
		case !q.OfUser:
			p.quotas.dirs = p.quotas.dirs.with(q.Path, q)
		case p.quotas.users == nil:
			p.quotas.users = map[format.UserID]*format.Quota{q.User: q}
		default:
			p.quotas.users[q.User] = q
		}
	}
	return nil
}

// HasQuotas reports whether any quota is in force.
func (p *Policy) HasQuotas() bool { return p.quotas.dirs != nil || len(p.quotas.users) > 0 }

// QuotaLike returns the quota in force for the same user or directory as q, or nil.
func (p *Policy) QuotaLike(q *format.Quota) *format.Quota {
	if q.OfUser {
		return p.quotas.users[q.User]
	}
	if d := p.quotas.dirs.find(q.Path); d != nil {
		return d.quota
	}
	return nil
}

// QuotasOver returns those of a directory and of its ancestors, outermost first.
func (p *Policy) QuotasOver(dir format.Path) (ids []format.QuotaID) {
	for d := p.quotas.dirs; d != nil; dir = dir[1:] {
		if d.quota != nil {
			ids = append(ids, d.quota.ID)
		}
		if len(dir) == 0 {
			break
		}
		d = d.below[dir[0]]
	}
	return ids
}

// Creator returns the user who made an entry, or whose token did. It reports false only of a made-up state.
func (p *Policy) Creator(e *format.Entry) (format.UserID, bool) {
	device := int(e.Creator())
	if device >= len(p.Devices) {
		return 0, false
	}
	return p.Devices[device].User, true
}

// A UsageCount adds up entries. Each name is a file, and the bytes of a file count once however many names it has.
type UsageCount struct {
	format.Usage
	linked map[format.Stamp]bool
}

// Add counts one name.
func (c *UsageCount) Add(e *format.Entry) {
	c.Files = c.Files.Plus(format.AmountOf(1))
	if e.Names > 0 {
		if c.linked[e.ID] {
			return
		}
		if c.linked == nil {
			c.linked = map[format.Stamp]bool{}
		}
		c.linked[e.ID] = true
	}
	c.Bytes = c.Bytes.Plus(format.AmountOf(e.Content.Size))
}
