package state

import (
	"slices"
	"sync/atomic"
	"weak"

	"forkguard.dev/forkguard/internal/core/format"
)

// A policy shares with the one before it every list that its amendments leave alone. It also shares
// a long list that they only add to: the new elements go into spare room at its end, where no earlier policy looks.

// A backing is the array behind such a list. The first policy to claim a part of its room gets it.
type backing[T any] struct {
	all  []T
	used atomic.Int64
}

type backings struct {
	users    *backing[format.User]
	devices  *backing[format.Device]
	versions *backing[Version]
}

// A listChange says what some amendments do to a list.
type listChange struct {
	length, added int
	replaces      bool
}

// note takes an edit. One with an id beyond the next is about to be refused.
func (c *listChange) note(id int) {
	c.replaces = c.replaces || id < c.length
	if id == c.length+c.added {
		c.added++
	}
}

// withRoom returns a list to which a change can be made in place, and after which it has no capacity left.
func withRoom[T any](list []T, b **backing[T], c listChange) []T {
	end := len(list) + c.added
	if !c.replaces && c.added == 0 {
		return slices.Clip(list)
	}
	if c.replaces || !(*b).claim(list, end) {
		*b = &backing[T]{all: make([]T, end+end/8)}
		(*b).used.Store(int64(end))
		copy((*b).all, list)
	}
	return (*b).all[:len(list):end]
}

func (b *backing[T]) claim(list []T, end int) bool {
	if b == nil || len(list) == 0 || end > len(b.all) {
		return false
	}
	return &b.all[0] == &list[0] && b.used.CompareAndSwap(int64(len(list)), int64(end))
}

// editable returns a copy of p to which some amendments can be made.
func (p *Policy) editable(amendments []format.Amendment) *Policy {
	next := *p
	users := listChange{length: len(p.Users)}
	devices := listChange{length: len(p.Devices)}
	onlyPeople := true
	for i := range amendments {
		a := &amendments[i]
		for j := range a.Users {
			users.note(int(a.Users[j].ID))
		}
		for j := range a.Devices {
			devices.note(int(a.Devices[j].ID))
		}
		onlyPeople = onlyPeople && a.IsOnlyAboutPeople()
	}
	next.Users = withRoom(p.Users, &next.backings.users, users)
	next.Devices = withRoom(p.Devices, &next.backings.devices, devices)
	next.Versions = withRoom(p.Versions, &next.backings.versions, listChange{added: len(amendments)})
	if users.replaces || !onlyPeople {
		next.vouching = 0
		next.countedUsers = 0
	}
	if !onlyPeople {
		next.ruled = nil
		next.Nodes = slices.Clone(p.Nodes)
		next.Groups = slices.Clone(p.Groups)
		next.Rules = slices.Clone(p.Rules)
		next.Keys = slices.Clone(p.Keys)
		next.Snapshots = slices.Clone(p.Snapshots)
		next.Quotas = slices.Clone(p.Quotas)
	}
	return &next
}

// A succession remembers what the last single amendment made of a policy, for as long as that is in use.
// Nodes apply an epoch again for its witness, and the spare room is taken by then.
type succession struct {
	of   *Policy // a copy of that may have been altered
	next atomic.Pointer[weak.Pointer[Policy]]
}

// successorBy returns the policy that an amendment is known to make of p, or nil. It checks no signature.
func (p *Policy) successorBy(a *format.Amendment) *Policy {
	if p.succession == nil || p.succession.of != p || p.succession.next.Load() == nil {
		return nil
	}
	if next := p.succession.next.Load().Value(); next != nil && next.Hash == a.Hash() {
		return next
	}
	return nil
}

func (p *Policy) setSuccessor(next *Policy) {
	next.succession = &succession{of: next}
	if p.succession != nil && p.succession.of == p && next.Number == p.Number+1 {
		p.succession.next.Store(new(weak.Make(next)))
	}
}
