package device

import (
	"context"
	"fmt"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A device is stranded if it would have to replay epochs that the servers have lost. Only a head that the
// root keys sign leads past those, and only for an empty memory. So a device that has worked needs a successor, as under an alarm.

// ErrStranded is ErrLostHistory that stops all work.
var ErrStranded = fmt.Errorf(`%w, and this device cannot get past it: an administrator must run "forkguard resume", and then this device "forkguard recover"`, ErrLostHistory)

// Trust lets a device that has had no result yet start from a head, if lost history is in its way. With zero, that is its charter's.
func (d *Device) Trust(chosen format.Head) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.session.chosenHead = chosen
}

// meetLoss is called, with the mutex held, once the nodes agree that lost history is in the way.
func (se *session) meetLoss() {
	chosen := se.chosenHead
	if charter := se.verifier.Charter(); chosen.Size == 0 && charter != nil {
		chosen = charter.Start
	}
	isTried := se.verifier.Trusted != nil && *se.verifier.Trusted == chosen
	if isTried || se.verifier.Settled > 0 || se.isJob() || chosen.Size == 0 {
		se.failAll(ErrStranded)
		return
	}
	se.verifier.Trusted = &chosen
	se.config.Logger.Warn("older history is lost, so this device starts from the head that the root keys have chosen", "epoch", chosen.Size)
}

// A Glance is what the servers say of their history. Nothing shows that it is true, or their latest.
type Glance struct {
	Head       format.Head
	Amendments []format.Amendment
	HoldsOwn   bool // it extends the device's head
}

// Glance signs nothing, and works on a device that has an alarm or is stranded.
func (d *Device) Glance(ctx context.Context) (*Glance, error) {
	asker := d.archiveOnlyTwin()
	defer asker.history.archive.Drop(nil)
	amendments, err := asker.history.latestAmendments(ctx)
	if err != nil {
		return nil, err
	}
	status, err := callArchive(ctx, &asker.history, wire.CallStatus, nil, func(*wire.NodeStatus) error { return nil })
	if err != nil {
		return nil, err
	}
	whole, err := callArchive(ctx, &asker.history, wire.CallConsistency, &wire.Range{From: status.Size, To: status.Size}, func(*proof.Consistency) error { return nil })
	if err != nil {
		return nil, err
	}
	g := &Glance{Head: whole.Head(), Amendments: amendments}
	if own := d.head(); own.Size <= g.Head.Size {
		part, err := asker.history.consistencyProof(ctx, own.Size, g.Head)
		if err != nil {
			return nil, err
		}
		g.HoldsOwn = part.Head() == own
	}
	return g, nil
}
