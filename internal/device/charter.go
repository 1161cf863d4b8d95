package device

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// charterFile holds the newest charter that the device has from elsewhere than its history. It outlasts a recovery.
const charterFile = "charter"

// readCharter takes a damaged file for none, since the policy has a charter too. A new
// invitation's replaces one with other root keys, and one that is no later, which may never have applied.
func readCharter(dir string, invited *format.Charter) *format.Charter {
	kept := new(format.Charter)
	data, _ := os.ReadFile(filepath.Join(dir, charterFile))
	body, _ := cutRecord(data)
	if codec.Decode(body, kept) != nil || invited != nil && (!kept.SharesRoots(invited) || !kept.Supersedes(invited)) {
		return invited
	}
	return kept
}

// Charter returns the newest that the device believes, from its history, its invitation, a note
// or LearnCharter. It may never have applied. It is nil if the device knows no root keys.
func (d *Device) Charter() *format.Charter {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.verifier.Charter()
}

// LearnCharter keeps a charter on disk if it is later than the device's own. It fails if that one's root keys have not signed it.
func (d *Device) LearnCharter(h *format.Charter) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.learnCharter(h)
}

func (d *Device) learnCharter(h *format.Charter) error {
	isNew, err := d.verifier.Learn(d.config.FS, h)
	if !isNew {
		return err
	}
	return durable.WriteFile(filepath.Join(d.config.Dir, charterFile), appendRecord(nil, h))
}

// AmendmentsAsBearer returns those of the servers' history, which need not have enrolled this device. For
// that it shows a charter that lists its key, and is later than theirs. It works under an alarm.
func (d *Device) AmendmentsAsBearer(ctx context.Context, h *format.Charter) ([]format.Amendment, error) {
	asker := d.archiveOnlyTwin()
	asker.history.archive.Credential = h
	defer asker.history.archive.Drop(nil)
	return asker.history.latestAmendments(ctx)
}

// latestAmendments returns all that the servers show, if each follows the one before.
func (hi *history) latestAmendments(ctx context.Context) ([]format.Amendment, error) {
	all, err := callArchive(ctx, hi, wire.CallPolicy, &wire.Range{To: math.MaxUint64}, func(all *wire.Amendments) error {
		if len(*all) == 0 {
			return errors.New("the node sent no amendment")
		}
		policy, err := verify.OldPolicy(*all, hi.config.FS, (*all)[len(*all)-1].Hash())
		if err == nil && policy.Number+1 != uint64(len(*all)) {
			err = fmt.Errorf("%w: an amendment came twice", verify.ErrProof)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return *all, nil
}

// SubmitAsBearer has the servers order a signed amendment that enrols this device, as the bearer of its charter. Only their
// word says that they did, until a Successor works there. If they did not, the error wraps state.ErrStaleAmendment.
func (d *Device) SubmitAsBearer(ctx context.Context, a *format.Amendment, grants []format.Grant) error {
	genesis := format.Checkpoint{Header: state.Genesis(&state.Policy{FS: d.config.FS})}
	s := format.Structure{Device: a.Signer, Nonce: nonce(), View: genesis.Head(), Op: format.OpAmend, Amendment: a}
	s.Counter = 1
	s.Declares = true
	s.Signature = d.config.Key.Sign(format.StructureClaim(d.config.FS, s.Hash()))
	asker := d.archiveOnlyTwin()
	asker.history.archive.Credential = a.Charter
	defer asker.history.archive.Drop(nil)
	outcome, err := callArchive(ctx, &asker.history, wire.CallEnrol, &wire.Request{Structure: s, Grants: grants}, func(*wire.Enrolment) error { return nil })
	if err == nil && outcome.Refusal != "" {
		err = fmt.Errorf("%w: a node says %q", state.ErrStaleAmendment, outcome.Refusal)
	}
	return err
}
