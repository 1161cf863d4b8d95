package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/failover"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// auditFile takes an audit's evidence if an earlier alarm has the usual place.
const auditFile = "alarm-of-audit"

// An Audit replays the history, and takes nobody's word for it.
type Audit struct {
	From       *Horizon    // where it last started, which may be the genesis
	Head       format.Head // how far it has come
	Structures uint64      // replayed so far
	Gaps       []Gap       // that it could not replay

	device   *Device
	replayer *verify.Replayer
	end      uint64 // the size that it is to reach; the signed head that its proofs lead to may be larger

	home              string // where it notes what it has replayed
	replayed, earlier replayed
	noted             time.Time
}

// Audit returns one that has not started.
func (d *Device) Audit() *Audit { return &Audit{device: d, home: d.config.Dir} }

// archiveOnlyTwin returns a twin of d that can only call the archive, and does so whatever
// alarm d holds. The caller drops its connection.
func (d *Device) archiveOnlyTwin() *Device {
	twin := newDevice(d.config)
	twin.knownPolicy.Store(d.KnownPolicy())
	return twin
}

// Advance replays up to a fresh head, calling progress on the way. A device with
// an alarm has none: it audits the head in question, and still returns an *Alarm.
// If it reaches the head but has any Gaps, the error is ErrLostHistory.
func (a *Audit) Advance(ctx context.Context, progress func()) error {
	d := a.device
	var goal format.Checkpoint
	renew := func() error {
		_, err := d.Read(ctx, lateStat())
		d.mu.Lock()
		defer d.mu.Unlock()
		goal = *d.verifier.SignedHead()
		a.end = d.verifier.Size()
		return err
	}
	err := renew()
	earlier := d.Status().Alarm
	if earlier != nil {
		renew = func() error { return nil }
	} else if err != nil {
		return err
	}
	switch {
	case earlier == nil:
	case d.KnownPolicy() == nil: // its first contact raised the alarm, so it has no history to audit
		return earlier
	case earlier.Evidence.FalseState != nil:
		goal = *earlier.Evidence.FalseState
		a.end = goal.Size()
	case earlier.Evidence.FalseEpoch != nil:
		goal = earlier.Evidence.FalseEpoch.Signed
		a.end = goal.Size()
	}
	asker := d.archiveOnlyTwin()
	defer asker.history.archive.Drop(nil)
	lie, err := a.replay(ctx, asker, &goal, renew, progress)
	if errors.Is(err, ErrLostHistory) { // which would say that the goal has been reached
		err = fmt.Errorf("%v, and show no state after it", err)
	}
	if lie == nil && err == nil {
		a.noteReplayed()
	}
	switch {
	case lie != nil:
		asker.history.gatherVouches(ctx, d, lie.Evidence.FalseEpoch)
		return d.history.raiseAuditAlarm(lie)
	case earlier != nil:
		return errors.Join(earlier, err, a.errGaps())
	}
	return cmp.Or(err, a.errGaps())
}

func (a *Audit) replay(ctx context.Context, asker *Device, goal *format.Checkpoint, renew func() error, progress func()) (lie *verify.Alarm, err error) {
	for a.replayer == nil && err == nil {
		err = a.start(ctx, asker, goal, renew)
	}
	if err == nil && len(a.Gaps) == 0 {
		err = a.skipReplayed(ctx, asker, goal.Head())
	}
	refusals := 0
	for err == nil && lie == nil && a.Head.Size < a.end {
		end := a.end
		_, err = callArchive(ctx, &asker.history, wire.CallEpochs, &wire.Range{From: a.Head.Size, To: end}, func(epochs *wire.Epochs) error {
			rest, err := asker.history.consistencyProof(ctx, min(a.Head.Size+uint64(len(*epochs)), end), goal.Head())
			if err != nil {
				return err
			}
			r := *a.replayer
			if err := r.Audit(*epochs, rest, goal); err != nil && !errors.As(err, &lie) {
				return err
			}
			if lie == nil {
				a.replayer, a.Head = &r, rest.Head()
				a.replayed.add(a.Head)
				for i := range *epochs {
					a.Structures += uint64(len((*epochs)[i].Counted))
				}
			}
			return nil
		})
		switch {
		case errors.Is(err, ErrLostHistory):
			err = a.passLoss(ctx, asker, goal, renew)
			continue // the epochs after the gap are progress, and claims of a loss are not
		case !errors.Is(err, wire.ErrExpired):
			refusals = 0
		case refusals+1 < len(asker.nodes()): // that is only one node's word
			refusals++
			asker.history.askNextNode()
			err = nil
		default:
			refusals = 0
			err = a.start(ctx, asker, goal, renew)
		}
		progress()
	}
	return lie, err
}

// askNextNode makes an asker's next call go to another node.
func (hi *history) askNextNode() {
	hi.archive.Drop(nil)
	last := hi.archive.Turn()
	hi.mu.Lock()
	defer hi.mu.Unlock()
	hi.session.rota.Turn = last + 1
}

// start goes to the horizon, which must lie ahead.
func (a *Audit) start(ctx context.Context, asker *Device, goal *format.Checkpoint, renew func() error) error {
	ask := a.askRenewing(asker, 1, goal, renew)
	_, err := callArchiveWith(ctx, &asker.history, wire.CallHorizon, ask, func(e *proof.Horizon) error {
		policy, err := asker.history.policyOf(ctx, &e.Header)
		if err != nil {
			return err
		}
		h, err := a.device.history.checkHorizon(e, goal.Head(), policy)
		if err != nil {
			return err
		}
		at := (&format.Checkpoint{Before: e.Before, Header: e.Header}).Head()
		if err := verify.CheckHistoryStart(a.Head.Size+1, at.Size); err != nil {
			return err
		}
		a.From = h
		a.replayed = replayed{from: at.Size}
		a.goOnFrom(&verify.Replayer{Before: e.Before, Header: e.Header, Policy: policy, Vector: h.Vector, Tally: e.Tally})
		return nil
	})
	if errors.Is(err, ErrLostHistory) { // the state at the horizon itself
		a.Head.Size = max(a.Head.Size, 1)
		return a.passLoss(ctx, asker, goal, renew)
	}
	return err
}

func (a *Audit) goOnFrom(r *verify.Replayer) {
	a.Head = (&format.Checkpoint{Before: r.Before, Header: r.Header}).Head()
	a.replayer, r.Async = r, runInBackground
}

// consistencyProof returns what the history at a head was at a size that it covers.
func (hi *history) consistencyProof(ctx context.Context, size uint64, head format.Head) (*proof.Consistency, error) {
	return callArchive(ctx, hi, wire.CallConsistency, &wire.Range{From: size, To: head.Size}, func(p *proof.Consistency) error {
		if p.Size != size || !p.Of(head) {
			return fmt.Errorf("%w: it is about another history than this device's", verify.ErrProof)
		}
		return nil
	})
}

// gatherVouches adds to the evidence, as far as the servers let it, the earliest
// vouch of each device among those that holder or a node has kept.
func (hi *history) gatherVouches(ctx context.Context, holder *Device, lie *verify.FalseEpoch) {
	ctx, cancel := context.WithTimeout(ctx, failover.MaxScale*callTimeout)
	defer cancel()
	holder.mu.Lock()
	vouches := holder.evidence.lastVouches()
	holder.mu.Unlock()
	limit, stop := context.WithTimeout(ctx, callTimeout)
	defer stop()
	if kept, err := callArchive(limit, hi, wire.CallVouches, nil, func(*wire.Vouches) error { return nil }); err == nil {
		vouches = append(vouches, *kept...)
	}
	slices.SortFunc(vouches, func(a, b format.Vouch) int { return cmp.Compare(a.Base, b.Base) })
	size, named := lie.History().Size, map[format.DeviceID]bool{}
	for _, v := range vouches {
		if v.Size < size || named[v.Device] || len(lie.Vouches) == format.MaxVouchers {
			continue
		}
		limit, stop := context.WithTimeout(ctx, callTimeout)
		p, err := callArchive(limit, hi, wire.CallConsistency, &wire.Range{From: size, To: v.Size}, func(*proof.Consistency) error { return nil })
		if stop(); err != nil {
			continue
		}
		if vouched := (proof.VouchProof{Vouch: v, After: p.After}); lie.CoveredBy(&vouched, hi.KnownPolicy()) {
			lie.Vouches, named[v.Device] = append(lie.Vouches, vouched), true
		}
	}
}

// raiseAuditAlarm raises an audit's alarm, or keeps its evidence beside an earlier one.
func (hi *history) raiseAuditAlarm(lie *verify.Alarm) error {
	hi.mu.Lock()
	defer hi.mu.Unlock()
	if hi.fatal == nil {
		return hi.raiseIfAlarm(lie)
	}
	lie.Amendments = hi.evidence.keptAmendments()
	a := &Alarm{lie.Reason, filepath.Join(hi.config.Dir, auditFile), lie.Evidence}
	return errors.Join(a, durable.WriteFile(a.Path, codec.Encode(lie)))
}
