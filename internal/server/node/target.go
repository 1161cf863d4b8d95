package node

import (
	"errors"
	"io"
	"syscall"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// What the log calls a snapshot is only a ledger.Target. The log sees to it that this is the leader's.
// The node then brings its own ledger there, with what any node gives.

const (
	maxTargetBytes = 32 << 20
	// roomToCatchUp is for one more checkpoint, and for the log.
	roomToCatchUp = 24 << 20
)

// Snapshot writes the last checkpoint's target.
func (r *replica) Snapshot(w io.Writer) error {
	var target *store.Target
	err := r.withLedger(func(l *ledger.Ledger) (err error) {
		target, err = l.History.Target()
		return err
	})
	if err == nil {
		_, err = w.Write(codec.Encode(target))
	}
	return err
}

// Restore catches up with a target. What it has fetched stays if it fails, or if the log has moved on meanwhile.
func (r *replica) Restore(snapshot io.Reader) error {
	var target store.Target
	encoded, err := io.ReadAll(io.LimitReader(snapshot, maxTargetBytes))
	if err == nil {
		err = codec.Decode(encoded, &target)
	}
	if err != nil {
		return err
	}
	r.catchingUp.Store(true)
	defer r.catchingUp.Store(false)
	// Only this checkpoint makes the blocks durable that came with the entries in it.
	if err := r.checkpoint(); err != nil {
		r.lacksRoom.Store(errors.Is(err, syscall.ENOSPC))
		return err
	}
	n, old := r.node, r.current.Load()
	r.exclusively(old.stop)
	leapt, err := old.ledger.Taker.CatchUp(&target, n.fetch(r.open, roomToCatchUp, n.peerSources(r.open), n.shelfSources()))
	r.lacksRoom.Store(errors.Is(err, syscall.ENOSPC))
	if failure := r.serveAgain(old, leapt, errors.Is(err, catchup.ErrOtherHistory)); failure != nil {
		n.fail(failure)
		return failure
	}
	r.membersChanged()
	if err == nil {
		n.blocks.Refill()
	}
	return err
}

// noteDiskFull follows a write of the ledger that waits for room. What has been fetched reaches the disk some time later,
// so that can happen in spite of roomToCatchUp, and Restore then does not return to say why.
func (r *replica) noteDiskFull() {
	if r.catchingUp.Load() {
		r.lacksRoom.Store(true)
	}
}

// exclusively calls do while nothing works on the ledger in the background.
func (r *replica) exclusively(do func()) {
	r.ledgerInUse.Lock()
	defer r.ledgerInUse.Unlock()
	do()
}

// serveAgain replaces services that have been stopped.
func (r *replica) serveAgain(old *ledgerServices, leapt, isForeign bool) error {
	if !leapt && !isForeign {
		r.serve(old.ledger)
		return nil
	}
	if err := old.close(); err != nil {
		return err
	}
	if isForeign {
		name, err := r.node.shelf.put(ledgerFolder, unused)
		if err != nil {
			return err
		}
		r.node.damaged.Store(false)
		r.node.config.Logger.Error("the ledger is from a history that the leader has left, and is set aside; it may hold the only copy of some saves", "folder", name)
	}
	return r.openLedger()
}
