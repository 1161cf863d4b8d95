package device

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/archive"
	"forkguard.dev/forkguard/internal/device/failover"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// history asks the archive about the past. Its answers are proved against the accepted head, and do not move it.
type history struct {
	*core

	archive archive.Line

	recalling   sync.Mutex
	oldPolicies []*state.Policy // the last few that reads of the past needed; guarded by recalling
}

// The sizes that these methods take must be covered by the accepted head.

func (d *core) head() format.Head {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.verifier.Head.Head()
}

// HasPassed reports whether a head is on the accepted history. It raises no alarm, since nobody has signed that head.
func (d *Device) HasPassed(ctx context.Context, other format.Head) (bool, error) {
	own := d.head()
	if other.Size == 0 || other.Size >= own.Size {
		return other == own, nil
	}
	then, err := d.history.consistencyProof(ctx, other.Size, own)
	return err == nil && then.Head() == other, err
}

// A Horizon is the oldest state that servers still have to keep, snapshots
// aside. A replay of all that is left starts from it.
type Horizon struct {
	Before       format.Frontier
	Header       format.Header
	Policy       *state.Policy
	Vector       format.Vector
	Attestations proof.TimeAttestations // none if it is the genesis
}

// Size returns that of the history at the horizon.
func (h *Horizon) Size() uint64 { return h.Header.Number + 1 }

// Horizon returns the servers' horizon, verified.
func (d *core) Horizon(ctx context.Context) (h *Horizon, err error) {
	_, err = callArchive(ctx, &d.history, wire.CallStatus, nil, func(*wire.NodeStatus) error {
		caller, err := d.history.dialArchive(ctx, 0, callTimeout)
		if err == nil {
			h, err = d.history.horizonOf(ctx, caller)
		}
		return err
	})
	return h, err
}

// horizonOf asks one node. It moves the head first, which may itself be older.
func (hi *history) horizonOf(ctx context.Context, node *wire.RPCClient) (*Horizon, error) {
	if _, err := hi.Read(ctx, ReadRequest{Queries: []format.Query{{Kind: format.Stat}}}); err != nil {
		return nil, err
	}
	head, e := hi.head(), new(proof.Horizon)
	limit, cancel := context.WithTimeout(ctx, failover.MaxScale*callTimeout)
	defer cancel()
	if err := node.Call(limit, wire.CallHorizon, &wire.Range{From: 1, To: head.Size}, e); err != nil {
		return nil, err
	}
	policy, err := hi.policyOf(ctx, &e.Header)
	if err != nil {
		return nil, err
	}
	return hi.checkHorizon(e, head, policy)
}

func (hi *history) checkHorizon(e *proof.Horizon, head format.Head, policy *state.Policy) (*Horizon, error) {
	hi.mu.Lock()
	defer hi.mu.Unlock()
	now := hi.config.Clock()
	vector, err := verify.Horizon(e, head, policy, now)
	if err != nil {
		return nil, hi.session.blameClock(err, now)
	}
	h := &Horizon{e.Before, e.Header, policy, vector, nil}
	if h.Size() > 1 {
		h.Attestations = e.Attestations
	}
	if err = hi.evidence.datedEpochs.Allow(h.Size(), policy.Retention(), now); err == nil {
		err = hi.verifier.InviterAllows(h.Size(), policy.Retention(), now)
	}
	if err != nil {
		users, _ := h.Attesters(hi.verifier.Policy)
		return nil, hi.session.blameClock(fmt.Errorf("%w; the horizon was dated by %q", err, users), now)
	}
	return h, nil
}

// Attesters returns the users whose marks prove the horizon, and whether one of them
// is an administrator by the present policy too. A key that has been revoked can
// still date any state from before that.
func (h *Horizon) Attesters(now *state.Policy) (users []string, admin bool) {
	for i := range h.Attestations {
		id := h.Attestations[i].Structure.Device
		user := &h.Policy.Users[h.Policy.Devices[id].User]
		users = append(users, user.Name)
		if h.Policy.Administers(id) && now.Administers(id) {
			admin = true
		}
	}
	slices.Sort(users)
	return slices.Compact(users), admin
}

// verifyExpired has a node prove its claim that one of some states has expired. If it
// does, the error is ErrExpired.
func (hi *history) verifyExpired(ctx context.Context, node *wire.RPCClient, sizes ...uint64) error {
	h, err := hi.horizonOf(ctx, node)
	if err != nil {
		return err
	}
	for _, size := range sizes {
		if err = verify.CheckExpired(size, h.Size(), hi.KnownPolicy()); err == nil {
			return fmt.Errorf("%w: history is kept from epoch %d on, and this is epoch %d", ErrExpired, h.Size(), size)
		}
	}
	return err
}

// verifyHistoryStart checks a node's claim that it need keep nothing before a size, or need show a job nothing.
func (hi *history) verifyHistoryStart(ctx context.Context, size uint64) error {
	if size == 1 || hi.isJob() && size <= hi.config.Job.Token.Since {
		return nil
	}
	h, err := hi.Horizon(ctx)
	if err != nil {
		return err
	}
	return verify.CheckHistoryStart(size, h.Size())
}

func (hi *history) policiesOf(ctx context.Context, a, b *proof.OldState) (policies [2]*state.Policy, err error) {
	if policies[0], err = hi.policyOf(ctx, &a.Header); err == nil {
		policies[1], err = hi.policyOf(ctx, &b.Header)
	}
	return policies, err
}

// TraceStep is one step back through the history of a path.
type TraceStep struct {
	verify.Traced
	Policy *state.Policy // covers all that the step shows
	Last   bool          // nothing older is kept
	// Unproven says that the path was empty after size Quiet on the servers'
	// word alone. A file may have come and gone.
	Unproven bool
}

// A Scan says how to make sure that a path stayed empty.
type Scan struct {
	Epochs   uint64 // the longest stretch to read
	Progress func() // may be nil

	ShowsUnprotected bool // see ReadRequest
}

func (s Scan) advance() {
	if s.Progress != nil {
		s.Progress()
	}
}

// Trace finds what last changed a path as of a size.
func (d *Device) Trace(ctx context.Context, at uint64, path format.Path, scan Scan) (*TraceStep, error) {
	if err := d.gate.finishPast(ctx, at); err != nil {
		return nil, err
	}
	head := d.head()
	var (
		step *TraceStep
		then *state.Policy
	)
	_, err := callArchive(ctx, &d.history, wire.CallTrace, &wire.Trace{At: at, Head: head.Size, Path: path}, func(t *proof.Trace) error {
		policies, err := d.history.policiesOf(ctx, &t.Then, &t.Now)
		if err != nil {
			return err
		}
		traced, err := verify.Trace(t, head, at, policies, path)
		if err != nil {
			return err
		}
		then = policies[0]
		if step = (&TraceStep{Traced: *traced, Policy: policies[1], Last: t.Epoch == nil}); step.Last {
			err = d.history.verifyHistoryStart(ctx, step.Size)
		}
		switch {
		case err != nil || !step.Empty:
		case at-step.UnchangedSince > scan.Epochs:
			step.Unproven = true
		default:
			err = d.Records(ctx, step.UnchangedSince, at, func(e *proof.Record) error {
				scan.advance()
				return verify.StaysEmpty(e, path)
			})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if !scan.ShowsUnprotected {
		err = d.history.refuseUnprotectedRevisions(ctx, then, path, step)
	}
	if err != nil {
		return nil, err
	}
	if scan.advance(); len(step.Revisions) > 0 || step.Last && step.Before.Child != nil {
		err = d.history.checkStatesOnChain(ctx, step.Policy, path, scan.ShowsUnprotected, step.Size, step.UnchangedSince)
	}
	return step, err
}

// checkStatesOnChain holds states of a protected directory against its chain, so that they
// do not rest on vouches. A path that is protected neither under p nor now passes.
func (hi *history) checkStatesOnChain(ctx context.Context, p *state.Policy, path format.Path, showsUnprotected bool, sizes ...uint64) (err error) {
	protected := p.Rule(path).Chain > 0 || verify.ProtectedSince(p, hi.KnownPolicy(), path)
	stat := []format.Query{{Kind: format.Stat, Path: path}}
	for i := 0; i < len(sizes) && err == nil && protected; i++ {
		_, err = hi.readOldState(ctx, ReadRequest{At: sizes[i], Queries: stat, ShowsUnprotected: showsUnprotected})
	}
	return err
}

// Records visits the epochs between two sizes that have not expired, newest
// first, until visit fails.
func (d *Device) Records(ctx context.Context, from, to uint64, visit func(*proof.Record) error) error {
	if err := d.gate.finishPast(ctx, to); err != nil {
		return err
	}
	for head := d.head(); from < to; {
		r, err := callArchive(ctx, &d.history, wire.CallRecords, &wire.Records{Range: wire.Range{From: from, To: to}, Head: head.Size}, func(r *proof.Records) error {
			err := verify.Records(r, head, from, to)
			if err == nil && len(r.Epochs) == 0 {
				err = d.history.verifyHistoryStart(ctx, to)
			}
			return err
		})
		if err != nil || len(r.Epochs) == 0 {
			return err
		}
		for i := len(r.Epochs) - 1; i >= 0; i-- {
			if err := visit(&r.Epochs[i]); err != nil {
				return err
			}
		}
		to = r.Before.Size
	}
	return nil
}

// DiffPage is a page of a directory's differences between two states.
type DiffPage struct {
	Policies [2]*state.Policy
	Page     []state.Difference
	More     bool
}

// Differences returns those in a directory that come after a tag.
func (d *Device) Differences(ctx context.Context, at [2]uint64, dir format.Path, after *format.Tag) (*DiffPage, error) {
	if err := d.gate.finishPast(ctx, max(at[0], at[1])); err != nil {
		return nil, err
	}
	head, out := d.head(), new(DiffPage)
	_, err := callArchive(ctx, &d.history, wire.CallCompare, &wire.Compare{At: at, Head: head.Size, Dir: dir, After: after}, func(c *proof.Comparison) (err error) {
		if out.Policies, err = d.history.policiesOf(ctx, &c[0], &c[1]); err == nil {
			out.Page, out.More, err = verify.Compare(c, head, at, out.Policies, dir, after)
		}
		return err
	})
	if err == nil && after == nil {
		err = errors.Join(d.history.checkStatesOnChain(ctx, out.Policies[0], dir, false, at[0]), d.history.checkStatesOnChain(ctx, out.Policies[1], dir, false, at[1]))
	}
	return out, err
}
