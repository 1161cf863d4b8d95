package backup

import (
	"context"
	"errors"
	"io"
	"path/filepath"

	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// openOrSalvage opens a ledger that has been read whole. If it is damaged, it returns one with all that is left of it.
func (j *Job) openOrSalvage(ctx context.Context, o store.Options) (*ledger.Ledger, error) {
	l, damage := ledger.Open(o, j.Genesis)
	if damage == nil {
		if damage = l.Store.Snapshot(io.Discard); damage == nil {
			return l, nil
		}
		damage = errors.Join(damage, l.Store.Err(), l.Close())
	}
	if !errors.Is(damage, store.ErrDamaged) {
		return nil, damage
	}
	l, err := j.salvage(ctx, o)
	if err != nil {
		return nil, errors.Join(damage, err)
	}
	return l, nil
}

// salvage mends a ledger as a sole node does, in a folder inside its own. What cannot be read is in the result's Lack.
func (j *Job) salvage(ctx context.Context, damaged store.Options) (*ledger.Ledger, error) {
	remains, err := ledger.OpenRemains(damaged)
	if err != nil {
		return nil, err
	}
	defer remains.Close()
	target, err := remains.Target()
	if err != nil {
		return nil, err
	}
	mended := damaged
	mended.Dir = filepath.Join(damaged.Dir, "mended")
	from := catchup.Fetch{Pace: ctx.Err, Sources: []catchup.Source{catchup.Local(remains.Give)}}
	if err := ledger.Succeed(mended, j.Genesis, target, from); err != nil {
		return nil, err
	}
	l, err := ledger.Open(mended, j.Genesis)
	if err != nil {
		return nil, err
	}
	if err := l.Taker.Backfill(from, func() {}); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}
