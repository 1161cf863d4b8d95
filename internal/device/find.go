package device

import (
	"context"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Find asks a node what has become of an entry. Nothing verifies the answer.
func (d *Device) Find(ctx context.Context, q wire.Find) (*wire.Found, error) {
	q.Head = d.head().Size
	q.At = min(q.At, q.Head)
	return callArchive(ctx, &d.history, wire.CallFind, &q, func(*wire.Found) error { return nil })
}

// ConfirmRemoval reports whether the history proves that an epoch has removed an entry: just before,
// the path was its only one, and the epoch's changes leave it none.
func (d *Device) ConfirmRemoval(ctx context.Context, id format.Stamp, path format.Path, epoch uint64) (bool, error) {
	if epoch >= d.head().Size {
		if _, err := d.Read(ctx, lateStat()); err != nil || epoch >= d.head().Size {
			return false, err
		}
	}
	queries := []format.Query{{Kind: format.Stat, Path: path}}
	before, err := d.Read(ctx, ReadRequest{At: epoch, Queries: queries})
	if err != nil {
		return false, err
	}
	found := &before.Found[0]
	if found.Status != format.OK || found.Entry.ID != id || found.Entry.Names > 0 {
		return false, nil
	}
	var counted []format.Counted
	err = d.Records(ctx, epoch, epoch+1, func(r *proof.Record) error {
		counted = r.Counted
		return nil
	})
	if err != nil {
		return false, err
	}
	if found.Tip != nil { // The path is in a protected directory.
		after, err := d.Read(ctx, ReadRequest{At: epoch + 1, Queries: queries})
		if err != nil {
			return false, err
		}
		counted = verify.LinkMaker(after.Policy, counted, found.Tip, after.Found[0].Tip)
	}
	return len(state.Trail{path}.After(counted, 0)) == 0, nil
}
