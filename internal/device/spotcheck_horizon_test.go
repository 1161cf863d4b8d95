package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// leadOver has Alice and Carol vouch Bob over a false header, to one that looks true.
// It returns the proof that the false one is in his history.
func (s *stage) leadOver(forged format.Header) proof.HeaderProof {
	c, _ := s.view()
	line := c.Head.Before.Clone()
	line.Append(&c.Head.Header)
	forged.Number = line.Size
	last := c.Head.Header
	last.Number = line.Size + 1
	past := proof.HeaderProof{Before: line.Clone(), Header: forged, After: []format.Hash{last.Leaf()}}
	line.Append(&forged)
	line.Append(&last)

	head := line.Head()
	reply := &proof.Reply{Steps: []proof.Step{{Header: forged}, {Header: last}}}
	reply.Signature = team.Node.Sign(head.Claim(team.Policy.FS, 0))
	for _, id := range []format.DeviceID{alice, carol} {
		v := format.Vouch{Device: id, Base: 1, Size: head.Size}
		v.Signature = team.Keys[id].Sign(v.Claim(c.Policy.Hash, head.Root))
		reply.Vouches = append(reply.Vouches, proof.VouchProof{Vouch: v})
	}
	fx.Must(0, s.send(reply))
	return past
}

// The servers hold an amendment that keeps history for one second, and that never
// applied on Bob's history. It may have failed, or a revoked key may have signed it.
func TestAPickDoesNotExpireUnderAnotherPolicy(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	fx.Must(s.read(s.ctx, leasedStat("")))
	settings := team.Policy.Settings
	settings.Retention = 1
	short := team.Amendment(team.Policy, alice, format.Edits{Settings: &settings}).At(format.Position{Epoch: 1})
	other := fx.Must(team.Policy.Amend(short))

	c, _ := s.view()
	forged := c.Head.Header
	forged.Policy = other.Hash
	forged.Vector = format.Vector{}.Hash()
	expiry := &proof.Horizon{HeaderProof: s.leadOver(forged)}
	view := (&format.Checkpoint{Before: expiry.Before, Header: expiry.Header}).Head()
	for _, id := range []format.DeviceID{alice, carol} {
		mark := format.Structure{Device: id, Op: format.OpSeal, View: view}
		mark.Signature = team.Keys[id].Sign(format.StructureClaim(team.Policy.FS, mark.Hash()))
		expiry.Attestations = append(expiry.Attestations, proof.TimeAttestation{Structure: mark})
	}
	s.locked(func(d *Device) {
		d.evidence.datedEpochs = verify.DatedEpochs{{Time: time.Now().Add(-time.Minute).UnixNano(), Epoch: 1}}
	})
	s.answers = map[wire.Kind]codec.Value{
		wire.CallHorizon: expiry,
		wire.CallPolicy:  &wire.Amendments{team.Genesis.Amendment, short},
	}

	// A device that refuses the answer reads again, and nobody answers that.
	done := make(chan uint64, 1)
	go func() {
		horizon, _ := s.bob.spots.horizonAfter(s.ctx, c.Size())
		done <- horizon
	}()
	s.until("the horizon was judged", func(d *Device) bool { return len(done) > 0 || len(d.reader.reads) > 0 })
	s.bob.Close(s.ended())
	if horizon := <-done; horizon > 0 {
		t.Errorf("the false epoch is taken to have expired, at a horizon of %d", horizon)
	}
}
