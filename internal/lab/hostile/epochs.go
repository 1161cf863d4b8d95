package hostile

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
)

// These attacks put a false epoch into the history.

func saved(n *format.Counted) bool {
	return n.Structure.Op == format.OpUpdate && n.Result.Status == format.OK
}

// reorder rewrites the history from the first of the two structures on. Of a
// device that has made only one update, it swaps that and its seal.
func reorder(p *plot) error {
	p.together()
	return p.fork(func(b *branch.Branch) (*branch.Branch, error) {
		var (
			size uint64
			pair []format.Counted
		)
		b.Use(func(h *branch.History) {
			if size, pair = lastPair(h, saved); pair == nil {
				size, pair = lastPair(h, func(*format.Counted) bool { return true })
			}
		})
		if pair == nil {
			return nil, ErrNothing
		}
		b = b.Fork(size)
		b.Use(func(h *branch.History) {
			p.tell("structures %d and %d of %s", pair[1].Structure.Counter, pair[0].Structure.Counter, h.Tip().State.Policy.DeviceName(pair[0].Structure.Device))
			h.Forge(h.Forced(pair...), pair...)
		})
		return b, nil
	})
}

// lastPair returns one device's two latest structures of a kind under the
// present policy, the later first, and the size of the history before them.
func lastPair(h *branch.History, counts func(*format.Counted) bool) (uint64, []format.Counted) {
	later := map[format.DeviceID]*format.Counted{}
	for number, n := range h.Backward() {
		switch device := n.Structure.Device; {
		case h.At(number).State.Policy != h.Tip().State.Policy:
			return 0, nil
		case !counts(n):
		case later[device] != nil:
			return number, []format.Counted{*later[device], *n}
		default:
			later[device] = n
		}
	}
	return 0, nil
}

// superseded returns the latest update whose effect is gone, or else the latest.
func superseded(h *branch.History) (*format.Counted, error) {
	var latest *format.Counted
	written := map[format.Tag]bool{}
	for _, n := range h.Backward() {
		changes := n.Structure.Update.Changes
		if !saved(n) || len(changes) == 0 {
			continue
		}
		path := changes[len(changes)-1].Path
		if written[path[len(path)-1]] {
			return n, nil
		}
		if written[path[len(path)-1]] = true; latest == nil {
			latest = n
		}
	}
	if latest == nil {
		return nil, ErrNothing
	}
	return latest, nil
}

func replay(p *plot) error {
	return p.forge(func(_ *branch.Branch, h *branch.History) error {
		old, err := superseded(h)
		if err == nil {
			h.Forge(h.Forced(*old), *old)
		}
		return err
	})
}

func staleFile(p *plot) error {
	return p.forge(func(_ *branch.Branch, h *branch.History) error { return revertFile(h) })
}

// revertFile gives the file that was overwritten last its version before that.
// If none was, it takes away the one that was made last.
func revertFile(h *branch.History) error {
	s := h.Tip().State
	now := s.Files
	for number, n := range h.Backward() {
		for _, c := range n.Structure.Update.Changes {
			old := leafAt(h.At(number).State.Files, c.Path)
			switch {
			case !saved(n) || c.Action != format.WriteFile:
			case old != nil:
				s.Files = withLeaf(now, c.Path, old)
				h.Forge(s)
				return nil
			case s.Files == now:
				s.Files = withLeaf(now, c.Path, nil)
			}
		}
	}
	if s.Files.Hash() == now.Hash() {
		return ErrNothing
	}
	h.Forge(s)
	return nil
}

// isNew reports whether s is an update that h has yet to order.
func isNew(h *branch.History, s *format.Structure) bool {
	return s.Op == format.OpUpdate && s.Counter > h.Tip().State.Vector.At(s.Device.Slot())
}

func refuse(p *plot) error {
	return p.forge(func(b *branch.Branch, _ *branch.History) error {
		b.Before = func(h *branch.History, s *format.Structure) {
			if isNew(h, s) {
				refused := format.Counted{Structure: *s, Result: format.Result{Status: format.Denied}}
				after := h.Forced(refused)
				after.Files = h.Tip().State.Files
				h.Forge(after, refused)
			}
		}
		return nil
	})
}

// void orders a victim's next update as void, which a server may do, and applies
// the one that was signed before the victim knew, which it may not. If none
// follows in that way, it applies the void one after all.
func void(p *plot) error {
	p.apart()
	return p.forge(func(b *branch.Branch, _ *branch.History) error {
		var voided *format.Counted
		b.Before = func(h *branch.History, s *format.Structure) {
			switch {
			case voided == nil && isNew(h, s):
				voided = &format.Counted{Structure: *s, Result: format.Result{Status: format.Void}}
				h.Order(branch.Random(), *voided)
			case voided == nil:
			case isNew(h, s) && s.Settled < voided.Structure.Counter:
				h.Forge(h.Forced(format.Counted{Structure: *s}), format.Counted{Structure: *s})
			default:
				after := h.Tip().State
				after.Files = h.Forced(*voided).Files
				h.Forge(after)
			}
		}
		return nil
	})
}

// A signer vouches in a device's name.
type signer struct {
	device format.DeviceID
	key    format.PrivateKey
}

// vouchAs has signers vouch for whatever a branch comes to hold.
func vouchAs(signers []signer) func(format.Head, format.Hash) []format.Vouch {
	return func(head format.Head, policy format.Hash) (vouches []format.Vouch) {
		for _, s := range signers {
			v := format.Vouch{Device: s.device, Base: 1, Size: head.Size}
			v.Signature = s.key.Sign(v.Claim(policy, head.Root))
			vouches = append(vouches, v)
		}
		return vouches
	}
}

// vouchForStaleFile makes a false state, and spares the victims its replay.
func (p *plot) vouchForStaleFile(vouch func(format.Head, format.Hash) []format.Vouch) error {
	return p.forge(func(b *branch.Branch, h *branch.History) error {
		b.Vouch = vouch
		return revertFile(h)
	})
}

func forgeVouch(p *plot) error {
	var signers []signer
	for _, d := range p.policy.Devices[:min(len(p.policy.Devices), maxAccomplices)] {
		signers = append(signers, signer{d.ID, p.server.nodes[0].Key})
	}
	return p.vouchForStaleFile(vouchAs(signers))
}

func reuseVouch(p *plot) error {
	old := p.server.home(p.sides[0][0]).Vouches()
	return p.vouchForStaleFile(func(head format.Head, _ format.Hash) []format.Vouch {
		vouches := slices.Clone(old[:min(len(old), maxAccomplices)])
		for i := range vouches {
			vouches[i].Size = head.Size
		}
		return vouches
	})
}

func collude(p *plot) error {
	accomplices := p.accomplices(func(format.Device) bool { return true })
	if len(accomplices) == 0 {
		return errors.New("it needs the key of a user who is not an administrator")
	}
	p.tell("%s helps", p.policy.DeviceName(accomplices[0].device))
	return p.vouchForStaleFile(vouchAs(slices.Repeat(accomplices[:1], int(p.policy.Settings.Vouchers))))
}

// maxAccomplices keeps their vouches within one reply.
const maxAccomplices = 16

// accomplices returns users who are willing and no administrators, the last to
// be enrolled first.
func (p *plot) accomplices(willing func(format.Device) bool) (signers []signer) {
	for _, d := range slices.Backward(p.policy.Devices) {
		user := p.policy.Users[d.User]
		if user.Admin || !p.policy.MayVouch(d.User) || d.Revoked || !willing(d) || len(signers) == maxAccomplices {
			continue
		}
		if key, err := p.server.config.Accomplice(user.Name); err == nil && key.Public() == d.Key {
			signers = append(signers, signer{d.ID, key})
		}
	}
	return signers
}
