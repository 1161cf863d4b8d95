package device

import (
	"context"
	"errors"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// proofPatience is how long servers have to prove a receipt before it becomes a floor.
const proofPatience = 10 * time.Second

// Receipt returns the largest head from which the device may have given out a result, or nil.
func (d *Device) Receipt() *format.Receipt {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.verifier.Receipt == nil {
		return nil
	}
	return new(*d.verifier.Receipt)
}

// UnsealedNote is Note that signs no seal, and holds up no work.
func (d *Device) UnsealedNote(disputed uint64) string {
	return FormatNote(d.snapshot().Note(d.config.FS, disputed))
}

// PolicyNews tells one reader that KnownPolicy has changed.
func (d *Device) PolicyNews() <-chan struct{} { return d.policyNews }

func (d *core) publishPolicy(p *state.Policy) {
	if d.knownPolicy.Swap(p) != p {
		select {
		case d.policyNews <- struct{}{}:
		default:
		}
	}
}

// Refresh brings the device beyond every head that honest nodes have signed so far.
func (d *Device) Refresh(ctx context.Context) error {
	_, err := d.Read(SealFirst(ctx, false), lateStat())
	return err
}

// Place judges anybody's receipt. It raises the alarm at a fork, and otherwise asks no server and writes nothing.
func (d *Device) Place(r *format.Receipt) verify.Placement {
	d.mu.Lock()
	snapshot := d.verifier
	d.mu.Unlock() // a stranger must not hold up the device's work
	placement, alarm := snapshot.Place(r)
	if alarm != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.raiseIfAlarm(alarm)
	}
	return placement
}

// ProveReceipt returns nil once a receipt is proved to be on the history. The device must have made a fresh read since it got the
// receipt. If the servers bring no proof, the receipt becomes a floor, so their silence stops the device as it would for a note.
func (d *Device) ProveReceipt(ctx context.Context, r *format.Receipt) error {
	placement := d.Place(r)
	if placement == verify.OnHistory || placement == verify.Unpinned && d.askForProof(ctx, &r.Checkpoint) == nil {
		return nil
	}
	if placement == verify.Unplaced {
		return verify.ErrStaleNote // a resume has come between
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := errors.Join(d.fatal, ctx.Err()); err != nil {
		return err
	}
	d.verifier.AddFloor(&r.Checkpoint)
	if err := d.keepFloors(); err != nil {
		return err
	}
	err := d.gate.confirmPendingNotes(ctx)
	if err == nil && d.verifier.Head.Generation != r.Generation {
		return verify.ErrStaleNote // its floor was dropped, not passed
	}
	return err
}

// The findings of TraceReceipt. Neither is an alarm: an honest restore cuts receipts off too, and anybody can send one again.
var (
	errBeforeResume = errors.New("it comes from a branch that a resume has cut off. Unless that work is older than the resume, servers still serve the branch, and what is saved there reaches nobody")
	errAfterResume  = errors.New("it follows a resume that the servers have not shown to this device")
)

// TraceReceipt is for a receipt that stays unplaced. It returns an error if nodes
// have signed that in another generation, and it is not proved to be on the device's history.
func (d *Device) TraceReceipt(ctx context.Context, r *format.Receipt) error {
	own := d.snapshot()
	if !own.IsOfOtherGeneration(r) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	if r.Generation > own.Head.Generation {
		d.Refresh(ctx) // if that fails, the generation stays
		if r.Generation > d.snapshot().Head.Generation {
			return errAfterResume
		}
		return nil
	}
	if r.Size() > own.Head.Size() {
		return errBeforeResume
	}
	then, err := callArchive(ctx, &d.history, wire.CallConsistency, &wire.Range{From: r.Size(), To: own.Head.Size()}, func(p *proof.Consistency) error {
		if !p.Of(own.Head.Head()) {
			return verify.ErrProof
		}
		return nil
	})
	if err != nil || then.Head() != r.Head() {
		return errBeforeResume
	}
	return nil
}

func (d *Device) askForProof(ctx context.Context, other *format.Checkpoint) error {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	d.mu.Lock()
	own := d.verifier.Head
	d.mu.Unlock()
	_, err := callArchive(ctx, &d.history, wire.CallConsistency, &wire.Range{From: other.Size(), To: own.Size()}, func(p *proof.Consistency) error {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.raiseIfAlarm(d.verifier.ConfirmHead(&own, other, p))
	})
	return err
}
