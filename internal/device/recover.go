package device

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/trail"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A device with an alarm never changes its mind. It is replaced by a successor:
// the same key with an empty memory, which meets the servers as a new device
// would. Until Succeed, whatever goes wrong leaves the alarm as it was.

const (
	successorDir = "successor"
	chosenDir    = "chosen" // a successor that has passed every check
)

// Resumption returns the amendment that lets this device leave its history for
// the servers', and their policy. If there is none, the error wraps
// verify.ErrNoResume. It signs nothing.
func (d *Device) Resumption(ctx context.Context) (allowed *format.Amendment, now *state.Policy, err error) {
	if err := d.mayLeave(); err != nil {
		return nil, nil, err
	}
	asker := d.archiveOnlyTwin()
	defer asker.history.archive.Drop(nil)
	var refused error
	left := min(len(asker.nodes()), 3) // one node may lag, or hide an amendment
	_, err = callArchive(ctx, &asker.history, wire.CallPolicy, &wire.Range{To: math.MaxUint64}, func(all *wire.Amendments) error {
		allowed, now, refused = verify.CheckResume(d.KnownPolicy(), d.Charter(), d.evidence.keptAmendments(), *all)
		left--
		if errors.Is(refused, verify.ErrNoResume) && left <= 0 {
			return nil
		}
		return refused
	})
	if err == nil {
		err = refused
	}
	return allowed, now, err
}

// mayLeave refuses a device that has not met its invitation. Its policy may be one
// from before a revocation, so it cannot judge who may end its alarm.
func (d *Device) mayLeave() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.verifier.Policy == nil || d.verifier.Invited != nil {
		return fmt.Errorf("%w: this device has never worked, so it has nothing to lose: join again with a new home and a new invitation", verify.ErrNoResume)
	}
	return nil
}

// HistoryContains reports whether the history that the device has accepted goes through a head.
func (d *Device) HistoryContains(ctx context.Context, h format.Head) (bool, error) {
	own := d.head()
	if h.Size == 0 || h.Size > own.Size {
		return false, nil
	}
	p, err := d.history.consistencyProof(ctx, h.Size, own)
	return err == nil && p.Head() == h, err
}

// HandOver has a successor check its history against what d knows beyond its own:
// which protected directories it has looked at, and colleagues' notes.
func (d *Device) HandOver(ctx context.Context, next *Device, chosen format.Head) error {
	if err := d.handOverChains(ctx, next, chosen); err != nil {
		return err
	}
	if err := d.skipSpent(ctx, next); err != nil {
		return err
	}
	d.mu.Lock()
	notes := d.verifier.PendingNotes
	d.mu.Unlock()
	next.mu.Lock()
	defer next.mu.Unlock()
	if err := next.evidence.flushAmendments(); err != nil {
		return err
	}
	next.verifier.PendingNotes = next.verifier.Binding(notes)
	return next.gate.confirmPendingNotes(ctx)
}

// handOverChains has next follow the chains that d knows. Their tips may have been cut off,
// so it starts from those at the chosen head, which an administrator has audited.
func (d *Device) handOverChains(ctx context.Context, next *Device, chosen format.Head) error {
	now := next.KnownPolicy()
	d.mu.Lock()
	var paths []format.Path
	for _, chain := range d.verifier.Chains {
		paths = append(paths, d.verifier.Policy.Rules[chain.Rule].Path)
	}
	workedLately := d.verifier.WorkedLately(now.Retention(), d.config.Clock())
	d.mu.Unlock()
	for _, path := range paths {
		if now.Rule(path).Chain == 0 {
			continue
		}
		_, err := next.Read(ctx, ReadRequest{At: chosen.Size, Queries: []format.Query{{Kind: format.Stat, Path: path}}})
		switch {
		case errors.Is(err, ErrExpired) && workedLately:
			// Those who could show an old version can also backdate a horizon.
			return fmt.Errorf("%w: the servers say that the chosen head has expired, so protected directories "+
				"cannot be checked against it, and an administrator must resume again", verify.ErrNoResume)
		case err != nil && !errors.Is(err, ErrExpired) && !errors.Is(err, ErrUnprotected):
			return err
		}
	}
	return nil
}

// Succeed closes d and next, moves d's evidence to a folder, and returns the
// device with next's memory.
func (d *Device) Succeed(ctx context.Context, next *Device, folder string) (*Device, error) {
	if err := errors.Join(next.Close(ctx), d.Close(ctx), os.MkdirAll(folder, 0o700)); err != nil {
		return nil, err
	}
	if err := d.dropAlarm(next, folder); err != nil {
		return nil, fmt.Errorf("recovering: %w", err)
	}
	recovered, err := Open(d.config)
	if err == nil && d.journal.policy.hash != next.journal.policy.hash {
		os.Remove(d.journal.policyPath(d.journal.policy.hash))
	}
	return recovered, err
}

// dropAlarm marks next's memory as chosen, and moves d's evidence away. The alarm
// goes last. After a crash before that, recovery can be run again, and after a
// later one, Open finishes it.
func (d *Device) dropAlarm(next *Device, folder string) error {
	chosen := filepath.Join(d.config.Dir, chosenDir)
	if err := os.RemoveAll(chosen); err != nil {
		return err
	}
	if err := durable.Rename(next.config.Dir, chosen); err != nil {
		return err
	}
	return moveFiles(d.config.Dir, folder, auditFile, vouchesFile, datedEpochsFile, picksFile, spentFile, alarmFile)
}

// takeOverChosen puts a chosen successor's memory in place, if there is one.
// The device has no alarm, so it must not go on from the memory that it had.
func takeOverChosen(dir string) error {
	chosen := filepath.Join(dir, chosenDir)
	files, err := os.ReadDir(chosen)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var names []string
	for _, file := range files {
		if strings.HasPrefix(file.Name(), policyPrefix) {
			names = append(names, file.Name())
		}
	}
	names = append(names, trail.File, amendmentsFile, journalFile)
	if err := moveFiles(chosen, dir, names...); err != nil {
		return err
	}
	return os.RemoveAll(chosen)
}

// moveFiles moves, in order, those of the named files that exist.
func moveFiles(from, to string, names ...string) error {
	for _, name := range names {
		err := durable.Rename(filepath.Join(from, name), filepath.Join(to, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ProveNotes has the servers show now, and not before the next operation, that their
// history extends the notes that were compared.
func (d *Device) ProveNotes(ctx context.Context) (verify.Verdict, error) { return d.prove(ctx) }

// Head returns the accepted head.
func (d *Device) Head() format.Head { return d.head() }

// Unsettled counts the updates that are signed, and whose outcome is not known.
func (d *Device) Unsettled() (n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, op := range d.verifier.Pending {
		if op.Op != format.OpSeal && op.Update.Reserve == nil {
			n++
		}
	}
	return n
}

// Follows reports whether the device's policy is p, or grew out of it.
func (d *Device) Follows(p *state.Policy) bool { return d.KnownPolicy().HasVersion(p.Number, p.Hash) }

// Refutes reports whether the device has lately seen an epoch made that is before a horizon.
func (d *Device) Refutes(h *Horizon) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.evidence.datedEpochs.Allow(h.Size(), h.Policy.Retention(), d.config.Clock()) != nil
}

// DoubtsSkip reports whether d must refuse a horizon that its successor has jumped to.
// An empty memory believes any horizon, and a device that accepts no vouches and has
// worked lately believes none. One that the chosen head covers has an administrator's word.
func (d *Device) DoubtsSkip(next *Device, chosen format.Head) bool {
	next.mu.Lock()
	horizon := next.session.skippedTo
	retention := next.verifier.Policy.Retention()
	next.mu.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.verifier.NoVouches && horizon > chosen.Size && d.verifier.WorkedLately(retention, d.config.Clock())
}

// Vector returns the newest version vector that the device has verified.
func (d *Device) Vector() format.Vector {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.verifier.VectorCheckpoint.Vector
}

// OthersRenamed returns verify.Memory's.
func (d *Device) OthersRenamed() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.verifier.OthersRenamed
}

// Landmarks returns some of the heads that the device has accepted, oldest first.
func (d *Device) Landmarks() []format.Head {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.verifier.Landmarks)
}

// KeptAmendments returns those of the device's policy, as far as it has them on disk.
func (d *Device) KeptAmendments() []format.Amendment { return d.evidence.keptAmendments() }

// Amendments returns all that lead to a policy of the device's history.
func (d *core) Amendments(ctx context.Context, p *state.Policy) ([]format.Amendment, error) {
	all, err := callArchive(ctx, &d.history, wire.CallPolicy, &wire.Range{To: p.Number + 1}, func(all *wire.Amendments) error {
		_, err := verify.OldPolicy(*all, p.FS, p.Hash)
		return err
	})
	if err != nil {
		return nil, err
	}
	return (*all)[:p.Number+1], nil
}

// LocalAmendments is Amendments that asks the servers only if the device has not kept them all.
func (d *core) LocalAmendments(ctx context.Context, p *state.Policy) ([]format.Amendment, error) {
	kept := d.evidence.readAmendments()
	for number := range p.Number + 1 {
		if number >= uint64(len(kept)) || !p.HasVersion(number, kept[number].Hash()) {
			return d.Amendments(ctx, p)
		}
	}
	return kept[:p.Number+1], nil
}

// AmendmentsUntil is LocalAmendments that may stop at the first one of some kind. In a large team that spares it megabytes.
func (d *Device) AmendmentsUntil(ctx context.Context, p *state.Policy, isLast func(format.Amendment) bool) ([]format.Amendment, error) {
	var chain []format.Amendment
	for a := range d.evidence.eachAmendment {
		if a.Number != uint64(len(chain)) || !p.HasVersion(a.Number, a.Hash()) {
			continue
		}
		chain = append(chain, a)
		if isLast(a) {
			return chain, nil
		}
	}
	return d.Amendments(ctx, p)
}
