package hostile

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// These attacks are on leases and locks, and find nothing to strike without them.
var holdAttacks = []Attack{
	{"withhold-recall", Delayed, "never tell a holder that its lease is in another's way", withholdRecall},
	{"renew-on-fork", Forked, "renew a lease or a lock on a branch, and let others break it", renewOnFork},
	{"grant-twice", Forked, "grant a lock or an exclusive lease again, on a branch without its holder", grantTwice},
	{"grant-forged", Alarmed, "let a take or an update pass a live hold, in a false epoch", grantForged},
	{"break-early", Delayed, "have one user say that a term has passed, and break a live hold", breakEarly},
}

// OnHolds reports whether an attack needs a victim who has a lease or a lock.
func (a Attack) OnHolds() bool {
	return slices.ContainsFunc(holdAttacks, func(other Attack) bool { return other.Name == a.Name })
}

func withholdRecall(p *plot) error {
	p.withheld = []wire.Kind{wire.KindRecall}
	return nil
}

// renewOnFork moves a victim to a branch at its next renewal. On the real cluster
// it then seems to have died.
func renewOnFork(p *plot) error {
	return p.forkAt(func(_ *branch.History, s *format.Structure) bool { return s.Renewal != nil && len(s.Renewal.Keep) > 0 })
}

// grantTwice moves a victim to a branch when it first meets another's hold. The
// holder's renewals never reach that branch, so the hold runs out there.
func grantTwice(p *plot) error { return p.forkAt(meetsHold) }

// forkAt gives a victim a branch of its own, instead of ordering a certain structure.
func (p *plot) forkAt(chosen func(*branch.History, *format.Structure) bool) error {
	p.request = func(l *link, r *wire.Request) bool {
		if l.blocked {
			return false
		}
		if r.Structure.Op == format.OpRead || !p.server.refresh() {
			return true
		}
		b := p.server.home(l.device).Fork(whole)
		b.Use(func(h *branch.History) { l.blocked = chosen(h, &r.Structure) })
		if l.blocked {
			p.strike(l)
			p.server.move(p, l.device, b)
		}
		return !l.blocked
	}
	return nil
}

// meetsHold reports whether s is yet to be ordered, and another's hold is in its way.
func meetsHold(h *branch.History, s *format.Structure) bool {
	tip := &h.Tip().State
	isNext := s.Op != format.OpRead && s.Counter == tip.Vector.At(s.Device.Slot())+1
	return isNext && len(tip.BlockingHolds(new(merkle.Walk), s)) > 0
}

// grantForged keeps all victims on one branch, which recalls nothing. There it applies
// a structure as if its signer had waited for the holds in its way to run out.
func grantForged(p *plot) error {
	p.together()
	return p.forge(func(b *branch.Branch, _ *branch.History) error {
		b.Before = func(h *branch.History, s *format.Structure) {
			if !meetsHold(h, s) {
				return
			}
			patient := *s
			patient.View = h.Head()
			patient.Aged = h.Size()
			h.Forge(h.Forced(format.Counted{Structure: patient}), format.Counted{Structure: *s})
		}
		return nil
	})
}

// breakEarly keeps all victims on one branch, which recalls nothing. Every epoch
// there is true. But an accomplice takes whatever is in a victim's way, with a false
// word on the time, and gives it up again, so that the victim meets no hold.
func breakEarly(p *plot) error {
	accomplices := p.accomplices(func(d format.Device) bool { return p.users[d.Key] == "" })
	if len(accomplices) == 0 {
		accomplices = p.accomplices(func(format.Device) bool { return true })
	}
	if len(accomplices) == 0 {
		return errors.New("it needs the key of a user who is not an administrator")
	}
	helper := accomplices[0]
	p.tell("%s helps", p.policy.DeviceName(helper.device))
	p.together()
	return p.forge(func(b *branch.Branch, _ *branch.History) error {
		b.Before = func(h *branch.History, s *format.Structure) {
			if !meetsHold(h, s) {
				return
			}
			for _, take := range takesOver(s) {
				helper.renewImpatiently(h, &format.Renewal{Acquire: &take})
				helper.renewImpatiently(h, new(format.Renewal))
			}
			if !meetsHold(h, s) {
				p.tell("broke a hold by epoch %d", h.Size())
			}
		}
		return nil
	})
}

// takesOver returns takes that meet the holds in a structure's way.
func takesOver(s *format.Structure) (takes []format.Acquire) {
	if s.Renewal != nil && s.Renewal.Acquire != nil {
		return []format.Acquire{*s.Renewal.Acquire}
	}
	for _, c := range s.Update.Changes {
		if len(c.Path) > 0 {
			takes = append(takes, format.Acquire{Kind: format.ExclusiveLease, Path: c.Path[:len(c.Path)-1]})
		}
	}
	return takes
}

// renewImpatiently orders a seal which says that the newest head is a term old.
func (s signer) renewImpatiently(h *branch.History, r *format.Renewal) {
	tip := &h.Tip().State
	counter := tip.Vector.At(s.device.Slot())
	seal := format.Structure{
		Device: s.device, View: h.Head(), Op: format.OpSeal, Renewal: r, Incarnation: 1, Aged: h.Size(),
		Counter: counter + 1, Settled: counter, Prev: tip.Device(new(merkle.Walk), s.device).Last,
	}
	seal.Signature = s.key.Sign(format.StructureClaim(tip.Policy.FS, seal.Hash()))
	h.Order(branch.Random(), format.Counted{Structure: seal})
}
