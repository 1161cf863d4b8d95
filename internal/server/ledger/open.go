package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tree"
)

// Open loads the ledger of a file system, or starts it from its genesis.
func Open(o store.Options, genesis *format.Genesis) (*Ledger, error) {
	founding, err := state.GenesisPolicy(&genesis.Amendment)
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	db, err := store.Open(o)
	if err != nil {
		return nil, err
	}
	db.RemoveLeftovers()
	l := unloaded(db)
	var m store.Meta
	if err = l.Store.Get(store.Key(store.KeyMeta), &m); errors.Is(err, pebble.ErrNotFound) {
		m = store.Meta{Version: store.Version, FS: founding.FS, Size: 1}
		err = l.Store.Create(genesis, state.Genesis(founding), &m)
	}
	switch {
	case err != nil:
		if !store.IsSystemError(err) {
			err = l.Store.Fail(err)
		}
	case store.CheckVersion(o, &m) != nil:
		err = store.CheckVersion(o, &m)
	case m.FS != founding.FS:
		err = fmt.Errorf("%s belongs to another file system than the genesis names", o.Dir)
	default:
		err = l.loadAnyVersion(o, founding, &m)
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Succeed makes a ledger in a new folder that stands where a damaged one stood. If no source can give that
// state, it is made again from the first warm one, or else from the genesis while nothing has expired.
func Succeed(o store.Options, genesis *format.Genesis, t *store.Target, from catchup.Fetch) error {
	use := func(do func(*Ledger) error) error {
		l, err := Open(o, genesis)
		if err != nil {
			return err
		}
		return cmp.Or(do(l), l.Close())
	}
	arrived := false
	err := use(func(l *Ledger) (err error) {
		arrived, err = l.Taker.LeapTowards(t, from)
		return err
	})
	if err != nil || arrived {
		return err
	}
	return use(func(l *Ledger) error { return l.Taker.FollowTo(t, from) })
}

// loadAnyVersion is load that tells damage from a history which only an earlier version allowed.
func (l *Ledger) loadAnyVersion(o store.Options, founding *state.Policy, m *store.Meta) error {
	err := l.load(founding, m)
	isOld := m.Version < store.Version
	switch {
	case m.Version == store.OldestVersion && errors.Is(err, state.ErrIdentity):
		return fmt.Errorf("%s holds a history that only an earlier version allows, so copy the files out with that version: %w", o.Dir, err)
	case err != nil && !store.IsSystemError(err):
		return l.Store.Fail(err)
	case err == nil && isOld && o.Upgrade:
		m.Version = store.Version
		return l.Store.NewBatch().CommitMeta(m)
	}
	return err
}

// load brings the last checkpoint into memory, checking it against its header.
func (l *Ledger) load(founding *state.Policy, m *store.Meta) error {
	if err := cmp.Or(l.Saver.LoadBookmark(), l.History.LoadAmendments(), l.Store.LoadWanted(), l.Store.DropUnfinishedState(store.KeyFetching), l.Store.DropUnfinishedState(store.KeySpilled)); err != nil {
		return err
	}
	tip, err := l.Store.ReadEpoch(m.Size - 1)
	if errors.Is(err, store.ErrWanted) {
		tip = new(epoch.Epoch)
		tip.Header, err = l.Store.ReadHeader(m.Size - 1)
	}
	if err != nil {
		return err
	}
	target, err := store.ReadTarget(l.Store.Pebble)
	if err != nil {
		return err
	}
	policy, err := founding.Amend(l.History.Amendments(1, math.MaxUint64)...)
	if err != nil {
		return err
	}
	if err := l.Tree.Load(tip, policy, tree.Present); err != nil {
		return err
	}
	if err := l.History.StartAt(tip, target); err != nil {
		return err
	}
	l.Writer.Adopt(target)
	return nil
}
