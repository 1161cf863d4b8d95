package node

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// A history shows the node's present ledger to its blocks, which outlive any one ledger.
type history struct{ node *Node }

func (h history) CatchUp() error {
	r := h.node.replica.Load()
	if r == nil || !r.Status().Ready {
		return errBehind
	}
	return r.markers.catchUp()
}

func (h history) Latest() (fs format.Hash, head format.Head, err error) {
	err = h.read(func(l *ledger.Ledger) {
		tip := l.History.Tip()
		fs = tip.State.Policy.FS
		head = l.History.Head(tip.Size())
	})
	return fs, head, err
}

func (h history) Holds(head format.Head) (held bool, err error) {
	err = h.read(func(l *ledger.Ledger) { held = l.History.Contains(head) })
	return held, err
}

func (h history) read(look func(*ledger.Ledger)) error {
	r := h.node.replica.Load()
	if r == nil {
		return errBehind
	}
	b := r.current.Load()
	b.reading.RLock()
	defer b.reading.RUnlock()
	if b.frontend.Closed() {
		return errBehind
	}
	look(b.ledger)
	return b.ledger.Store.Err()
}
