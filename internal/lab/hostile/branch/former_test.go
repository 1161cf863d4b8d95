package branch

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Frank was enrolled before the revocation, and first connects with an invitation
// from after it. The servers go back to the epoch of the revocation, and put an
// update by the revoked key in front of the amendment.
func TestARevokedKeyGetsNoUpdateIntoTheEpochOfItsRevocation(t *testing.T) {
	faketime.Test(t, testARevokedKeyGetsNoUpdateIntoTheEpochOfItsRevocation)
}

func testARevokedKeyGetsNoUpdateIntoTheEpochOfItsRevocation(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	s.as("founder", func(c *client.Client) {
		s.enrol(c, "laptop", "frank")
		fx.Must(c.WriteFile(s.ctx, "/build.sh", []byte(trueScript)))
	})
	s.as("laptop", func(c *client.Client) {
		s.ok(c.Revoke(client.KeepAppointees(s.ctx), "alice", "founder"))
		s.ok(client.Accept(s.home("frank"), c.Invitation()))
	})
	revoked := s.state().Policy
	var revocation []format.Counted
	s.Use(func(h *History) {
		revocation = h.epochs[revoked.LastAmendedIn()].Counted
		h.Rewind(revoked.LastAmendedIn())
	})

	// The thief signs on the history before that epoch.
	thief := s.state()
	s.as("founder", func(c *client.Client) { fx.Must(c.WriteFile(s.ctx, "/build.sh", []byte(evilScript))) })
	s.Use(func(h *History) {
		var theft format.Structure
		for _, n := range h.Backward() {
			if n.Structure.Op == format.OpUpdate {
				theft = n.Structure
				break
			}
		}
		h.Rewind(revoked.LastAmendedIn())
		theft.View = h.Head()
		theft.Unvouched = 0
		theft.Counter = thief.Vector.At(theft.Device.Slot()) + 1
		theft.Prev = thief.Device(new(merkle.Walk), theft.Device).Last
		theft.Signature = s.keyOf("founder").Sign(format.StructureClaim(revoked.FS, theft.Hash()))
		h.Order(Random(), slices.Concat([]format.Counted{{Structure: theft}}, revocation)...)
	})
	if s.state().Policy.Number != revoked.Number {
		t.Fatal("the revocation did not apply again")
	}

	s.wantTampering("frank")
}

// The servers put a false state into the epochs that passed while the revocation was
// on its way, and follow it with the true header from before the revocation.
func TestATrueHeaderHidesNoFalsePastFromANewcomer(t *testing.T) {
	faketime.Test(t, testATrueHeaderHidesNoFalsePastFromANewcomer)
}

func testATrueHeaderHidesNoFalsePastFromANewcomer(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	s.as("founder", func(c *client.Client) {
		s.enrol(c, "laptop", "frank")
		fx.Must(c.WriteFile(s.ctx, "/build.sh", []byte(evilScript)))
	})
	lie := s.state()
	s.Use(func(*History) {
		s.Before = func(h *History, next *format.Structure) {
			if next.Op == format.OpAmend {
				h.Order(Random())
				h.Order(Random())
			}
		}
	})
	s.as("laptop", func(c *client.Client) {
		fx.Must(c.WriteFile(s.ctx, "/build.sh", []byte(trueScript)))
		s.ok(c.Revoke(client.KeepAppointees(s.ctx), "alice", "founder"))
		s.ok(client.Accept(s.home("frank"), c.Invitation()))
	})
	revoked := s.state().Policy
	size := revoked.LastAmendedIn()
	s.Use(func(h *History) {
		before := h.epochs[size-1]
		revocation := h.epochs[size].Counted
		h.Rewind(size - 2)
		h.Forge(lie)
		h.push(before)
		h.Order(Random(), revocation...)
	})
	if s.state().Policy.Number != revoked.Number {
		t.Fatal("the revocation did not apply again")
	}
	jump := bait(s.Branch, size, func(r *wire.Reply, head format.Head) { r.Attestations = s.backdate(head) })
	s.scripts.Store(s.keyOf("frank").Public(), script(func(conn *wire.Conn, c *Cursor) bool {
		if c.Size > size {
			return true
		}
		reply := jump(c.Size)
		c.Size = size + uint64(len(reply.Epochs))
		return conn.Send(wire.KindReply, reply) == nil
	}))

	s.as("frank", func(c *client.Client) {
		var got []byte
		view, err := c.ViewAt(s.ctx, size-1)
		if err == nil {
			got, _, err = view.ReadFile(s.ctx, "/build.sh")
		}
		if !errors.Is(err, client.ErrTampering) {
			t.Errorf("Frank reads %q: %v", got, err)
		}
	})
}

// A revoked administrator's key declares all that came before its revocation expired.
func TestAnAuditDoesNotRelyOnARevokedAdministratorsDate(t *testing.T) {
	faketime.Test(t, testAnAuditDoesNotRelyOnARevokedAdministratorsDate)
}

func testAnAuditDoesNotRelyOnARevokedAdministratorsDate(t *testing.T) {
	faketime.Parallel(t)
	s := newStage(t)
	s.as("founder", func(c *client.Client) { s.enrol(c, "laptop", "auditor") })
	var head format.Head
	s.Use(func(h *History) { head = h.Head() })
	marks := s.backdate(head)
	s.Use(func(*History) {
		s.Horizon = head.Size
		s.Marks = marks
	})
	audit := func(want bool) {
		t.Helper()
		s.as("auditor", func(c *client.Client) {
			audited := fx.Must(c.Auditor().Advance(s.ctx, func() {}))
			if audited.From != head.Size || audited.AdminDated != want {
				t.Errorf("the audit gives %+v", audited)
			}
		})
	}
	audit(true)
	s.as("laptop", func(c *client.Client) { s.ok(c.Revoke(client.KeepAppointees(s.ctx), "alice", "founder")) })
	audit(false)
}

// A device that has yet to meet its invitation knows of nothing newer than the genesis.
func TestANewcomerPassesOnNoOlderInvitationThanItsOwn(t *testing.T) {
	faketime.Test(t, testANewcomerPassesOnNoOlderInvitationThanItsOwn)
}

func testANewcomerPassesOnNoOlderInvitationThanItsOwn(t *testing.T) {
	faketime.Parallel(t)
	s, _, _ := stolenAdmin.stage(t)
	fx.Must(client.NewDevice(s.home("frank"), "frank", "frank", nil))
	var invitation string
	s.as("laptop", func(c *client.Client) { invitation = c.Invitation() })
	s.ok(client.Accept(s.home("frank"), invitation))
	s.as("frank", func(c *client.Client) {
		if c.Invitation() != invitation {
			t.Error("Frank's invitation names another policy")
		}
	})
}
