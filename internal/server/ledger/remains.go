package ledger

import (
	"errors"
	"io"

	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// Remains are a ledger that is no longer in use, and may be too damaged to load. They give whatever
// can still be read, and are never written to.
type Remains struct {
	stored *Ledger
	target *store.Target // nil if it cannot be read
}

// OpenRemains opens the ledger in a folder without its tree. With Options.Blocks, it gives its cold epochs too.
func OpenRemains(o store.Options) (*Remains, error) {
	db, err := store.OpenReadOnly(o)
	if err != nil {
		return nil, err
	}
	l := unloaded(db)
	l.Giver.IsRemains = true
	l.History.StartEmpty()
	l.Store.LoadWanted() // if that fails, the hashes tell what is not there
	r := &Remains{stored: l}
	var m store.Meta
	if l.Store.Get(store.Key(store.KeyMeta), &m) != nil || m.Size == 0 {
		return r, nil
	}
	if err := store.CheckVersion(o, &m); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	t, unread := store.ReadTarget(l.Store.Pebble)
	var chain cold.Chain
	if unread == nil && o.Blocks != nil {
		chain = t.Limits.Chain
	}
	l.History.Salvage(m.Size, chain)
	if unread == nil {
		var known bool
		if t.Head, known = l.Giver.StoredHead(m.Size); known {
			r.target = t
		}
	}
	return r, nil
}

// Target returns the last checkpoint.
func (r *Remains) Target() (*store.Target, error) {
	if r.target == nil {
		return nil, errors.New("its last checkpoint cannot be read")
	}
	return r.target, nil
}

// Give is that of a catchup.Giver.
func (r *Remains) Give(w io.Writer, request *catchup.Request) error {
	return r.stored.Giver.Give(w, request)
}

// Close releases the disk.
func (r *Remains) Close() error { return r.stored.Close() }
