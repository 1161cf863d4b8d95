package hostile

import (
	"context"
	"encoding/base64"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// In these attacks each history is true in itself, but there is more than one.

func fork(p *plot) error { return p.forge(func(*branch.Branch, *branch.History) error { return nil }) }

func forkDevices(p *plot) error {
	p.apart()
	return fork(p)
}

func pad(p *plot) error {
	return p.forge(func(_ *branch.Branch, h *branch.History) error {
		for range 1000 {
			h.Order(branch.Random())
		}
		return nil
	})
}

// forkMarker forks, and has the last line of a note appear early in each victim's. A note holds the
// header of its seal's epoch, in which the servers choose the root of the tickets.
func forkMarker(p *plot) error {
	marker, err := base64.RawStdEncoding.DecodeString("ENDFORKGUARDNOTE")
	if err != nil {
		return err
	}
	return p.forge(func(b *branch.Branch, _ *branch.History) error {
		b.Before = func(h *branch.History, s *format.Structure) {
			if s.Op != format.OpSeal || s.Counter <= h.Tip().State.Vector.At(s.Device.Slot()) {
				return
			}
			// Base64 takes three bytes at a time, so the marker is read only at one offset in three.
			tickets := branch.Random()
			copy(tickets[h.Size()%3:], marker)
			h.Order(tickets, format.Counted{Structure: *s})
		}
		return nil
	})
}

func forkNodeCrash(p *plot) error {
	if err := fork(p); err != nil {
		return err
	}
	return p.server.config.Crash(p.ctx)
}

// rollback goes back to before the last update and, so that each victim loses
// something, to before the newest thing that each has signed. It keeps the
// policy, or they might not be enrolled.
func rollback(p *plot) error {
	p.together()
	return p.fork(func(b *branch.Branch) (*branch.Branch, error) {
		var size uint64
		b.Use(func(h *branch.History) {
			policy, update, passed := h.Tip().State.Policy, false, map[format.DeviceID]bool{}
			for number, n := range h.Backward() {
				if h.At(number).State.Policy != policy {
					break
				}
				device := n.Structure.Device
				if !update || !passed[device] && p.users[policy.Devices[device].Key] != "" {
					size = number
				}
				update, passed[device] = update || n.Structure.Op == format.OpUpdate, true
			}
		})
		if size == 0 {
			return nil, ErrNothing
		}
		p.tell("back from %d epochs to %d", b.Size(), size)
		return b.Fork(size), nil
	})
}

func drop(p *plot) error { return p.forkUntil((*link).acknowledgesUpdate) }

func freeze(p *plot) error {
	return p.forkUntil(func(_ *link, r *wire.Reply) bool { return len(r.Reads) > 0 })
}

// forkUntil keeps each victim on a branch until it has had a certain answer.
// When it next connects, or a second later, it finds the real cluster.
func (p *plot) forkUntil(enough func(*link, *wire.Reply) bool) error {
	p.after(enough, func(l *link) {
		l.ended = func() { p.server.move(p, l.device, nil) }
		time.AfterFunc(time.Second, l.ended)
	})
	return forkDevices(p)
}

// after acts once on each victim, when the view of one of its requests shows that
// it has taken a certain answer from its branch. One that was only sent may be lost.
func (p *plot) after(answer func(*link, *wire.Reply) bool, act func(*link)) {
	var sizes, done sync.Map
	p.reply = func(l *link, r *wire.Reply) bool {
		if answer(l, r) {
			sizes.LoadOrStore(l.device, l.cursor.Newest)
		}
		return true
	}
	p.request = func(l *link, r *wire.Request) bool {
		if size, ok := sizes.Load(l.device); ok && r.Structure.View.Size >= size.(uint64) {
			if _, twice := done.LoadOrStore(l.device, true); !twice {
				act(l)
			}
		}
		return true
	}
}

// copyInFlight forks just before the update, unless the victim has seen further,
// so that the branch applies it once more when it is sent again.
func copyInFlight(p *plot) error {
	return p.forkAtAck(forkBeforeUpdate)
}

func forkBeforeUpdate(home *branch.Branch, l *link, r *wire.Reply) *branch.Branch {
	return home.Fork(max(l.seen, r.Saves[0].Epoch))
}

// forkVoid is copyInFlight with a branch that voids the update. The victim is told
// that it was not saved, while everybody else can read it.
func forkVoid(p *plot) error {
	err := p.forkAtAck(func(home *branch.Branch, l *link, r *wire.Reply) *branch.Branch {
		b := forkBeforeUpdate(home, l, r)
		voided := false
		b.Before = func(h *branch.History, s *format.Structure) {
			if !voided && isNew(h, s) {
				voided = true
				h.Order(branch.Random(), format.Counted{Structure: *s, Result: format.Result{Status: format.Void}})
			}
		}
		return b
	})
	// The victim must not be sent the update's epoch to vouch for, or its branch would have to hold that.
	atAck := p.reply
	p.reply = func(l *link, r *wire.Reply) bool {
		return (len(l.updates) == 0 || l.acknowledgesUpdate(r)) && atAck(l, r)
	}
	return err
}

// forkClientCrash leaves a victim as a crash would: with an update in its
// journal that was saved, though it never heard so.
func forkClientCrash(p *plot) error {
	return p.forkAtAck(func(home *branch.Branch, _ *link, _ *wire.Reply) *branch.Branch { return home.Fork(whole) })
}

// forkAtAck hangs up instead of acknowledging a victim's next update, and has a
// branch ready for when it comes back.
func (p *plot) forkAtAck(fork func(home *branch.Branch, l *link, r *wire.Reply) *branch.Branch) error {
	p.reply = func(l *link, r *wire.Reply) bool {
		if !l.acknowledgesUpdate(r) || !p.server.refresh() {
			return true
		}
		p.strike(l)
		p.server.move(p, l.device, fork(p.server.home(l.device), l, r))
		return false
	}
	return nil
}

// refresh brings the copy of the real history up to date, if that is quick.
func (s *Server) refresh() bool {
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	return s.catchUp(ctx) == nil
}

// straddle answers a victim's first request from one branch and the rest, on the
// same connection, from another.
func straddle(p *plot) error {
	if err := forkDevices(p); err != nil {
		return err
	}
	twins := map[format.PublicKey]*branch.Branch{}
	for key, b := range p.branches {
		twins[key] = b.Fork(whole)
		twins[key].Use(func(h *branch.History) { h.Order(branch.Random()) })
	}
	p.after(func(_ *link, r *wire.Reply) bool { return len(r.Reads)+len(r.Saves) > 0 }, func(l *link) {
		l.branch = twins[l.device]
		l.cursor.Newest = 0
		p.server.reroute(p, l.device, l.branch)
	})
	return nil
}

// A grafter adds to one branch something that another has had since a size, and reports whether it found any.
type grafter func(onto, from *branch.Branch, since uint64) bool

func mergeBy(graft grafter) func(*plot) error {
	return func(p *plot) error { return merge(p, graft) }
}

// merge waits until a victim has worked on its branch, and somebody has signed
// on another. Then it adds what the other side did.
func merge(p *plot, graft grafter) error {
	if err := fork(p); err != nil {
		return err
	}
	var merged sync.Map
	split := map[*branch.Branch]uint64{}
	for _, b := range p.branches {
		split[b] = b.Size()
	}
	p.request = func(l *link, _ *wire.Request) bool {
		size, ours := split[l.branch]
		if _, done := merged.Load(l.branch); !ours || done || l.branch.Size() == size {
			return true
		}
		for other := range split {
			if other != l.branch && graft(l.branch, other, size) {
				merged.Store(l.branch, true)
				return true
			}
		}
		if p.server.refresh() && graft(l.branch, p.server.truth(), size) {
			merged.Store(l.branch, true)
		}
		return true
	}
	return nil
}

// graft adds what was ordered on another branch since a size, if some of that
// was also signed there.
func graft(onto, from *branch.Branch, since uint64) (done bool) {
	var theirs []format.Counted
	from.Use(func(h *branch.History) {
		for size := since + 1; size <= h.Size() && len(theirs) < 100; size++ {
			theirs = append(theirs, h.At(size).Counted...)
		}
	})
	onto.Use(func(h *branch.History) {
		if done = slices.ContainsFunc(theirs, func(n format.Counted) bool { return !h.Holds(n.Structure.View) }); done {
			h.Forge(h.Forced(theirs...), theirs...)
		}
	})
	return done
}
