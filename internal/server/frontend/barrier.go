package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

type ticketPosition struct {
	epoch uint64
	place format.InclusionProof
}

// barrier puts a ticket in the history. When it returns, the ledger holds
// every epoch that was committed before the call.
func (f *Frontend) barrier(hash format.Hash) (ticketPosition, error) {
	done := make(chan ticketPosition, 1)
	if !f.Log.Status().Ready || f.sequencer.isFull() {
		return ticketPosition{}, errNotReady
	}
	now := time.Now()
	lastTook, _ := f.sequencer.waits(now)
	f.sequencer.proposeTicket(ticket{hash: hash, ordered: done}, now)
	select {
	case l := <-done:
		return l, nil
	case <-time.After(lostAfter + 3*lastTook): // it may wait behind other items
	case <-f.ctx.Done():
	}
	return ticketPosition{}, errNotReady
}

// Freshen returns once the ledger holds all that was committed before the call. The quickest
// way to that adds an epoch, for which no user would be charged, so it is not taken on full disks.
func (f *Frontend) Freshen() error {
	if _, inUse := f.Blocks.Reserve(); inUse {
		return f.CatchUp()
	}
	_, err := f.barrier(randomHash())
	return err
}

// barrierFor is barrier, charged to a user's allowance.
func (f *Frontend) barrierFor(user format.UserID, hash format.Hash) (ticketPosition, error) {
	if !f.limits.User(user).SpendReserve(f.policy(), 0, time.Now()) {
		return ticketPosition{}, wire.Refusal(overAllowance)
	}
	return f.barrier(hash)
}
