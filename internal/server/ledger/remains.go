package ledger

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
)

// Remains are a ledger that is no longer in use, and may be too damaged to load. They give whatever
// can still be read, and are never written to.
type Remains struct {
	stored *Ledger
	target *Target // nil if it cannot be read
}

// OpenRemains opens the ledger in a folder without its tree. With Options.Blocks, it gives its cold epochs too.
func OpenRemains(o Options) (*Remains, error) {
	db, err := openReadOnly(o)
	if err != nil {
		return nil, err
	}
	l := unloaded(db)
	l.Giver.isRemains = true
	l.History.startEmpty()
	l.Store.loadWanted() // if that fails, the hashes tell what is not there
	r := &Remains{stored: l}
	var m meta
	if l.Store.get(key(keyMeta), &m) != nil || m.Size == 0 {
		return r, nil
	}
	if err := checkVersion(o, &m); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	t, unread := readTarget(l.Store.Pebble)
	var chain cold.Chain
	if unread == nil && o.Blocks != nil {
		chain = t.limits.chain
	}
	l.History.salvage(m.Size, chain)
	if unread == nil {
		var known bool
		if t.Head, known = l.Giver.storedHead(m.Size); known {
			r.target = t
		}
	}
	return r, nil
}

// startEmpty begins a history of which nothing is known.
func (hist *History) startEmpty() {
	hist.saved = &Epoch{State: new(state.State)}
	hist.recent = []*Epoch{hist.saved}
}

// salvage follows startEmpty, and takes whatever can be read of the checkpoint with a size.
func (hist *History) salvage(size uint64, chain cold.Chain) {
	hist.saved.Header.Number = size - 1
	if header, err := hist.db.readHeader(size - 1); err == nil {
		hist.saved.Header = header
		hist.saved.State.Policy, _ = hist.storedPolicy()
	}
	hist.savedLimits.chain = chain
}

// openReadOnly opens a database that may be damaged. Damage that Pebble finds fails only the read that meets it.
func openReadOnly(o Options) (_ *DB, err error) {
	o.KnownDamaged = true
	o.readOnly = true
	o.FS = withoutOptionsFiles{o.disk()}
	db := newDB(o)
	if db.Pebble, err = openDB(o, func(err error) error { return err }); err != nil {
		return nil, err
	}
	return db, nil
}

// withoutOptionsFiles hides Pebble's record of its options. That holds no data, yet Pebble opens nothing if it is damaged.
type withoutOptionsFiles struct{ vfs.FS }

func (d withoutOptionsFiles) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }), err
}

// storedPolicy returns the last policy of a ledger that has not been loaded.
func (hist *History) storedPolicy() (*state.Policy, error) {
	if err := hist.loadAmendments(); err != nil {
		return nil, err
	}
	founding, err := state.GenesisPolicy(&hist.amendments[0])
	if err != nil {
		return nil, err
	}
	return founding.Amend(hist.amendments[1:]...)
}

// Target returns the last checkpoint.
func (r *Remains) Target() (*Target, error) {
	if r.target == nil {
		return nil, errors.New("its last checkpoint cannot be read")
	}
	return r.target, nil
}

// Give is that of a Ledger.
func (r *Remains) Give(w io.Writer, request *Request) error { return r.stored.Giver.Give(w, request) }

// Close releases the disk.
func (r *Remains) Close() error { return r.stored.Close() }
