package device

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// racesBeforeQueueing is how many races for the turn an update loses before it joins the queue.
	racesBeforeQueueing = 2
	// A waiter looks again after pausePerWaiter for each one ahead of it, up to maxQueuePause.
	pausePerWaiter = 5 * time.Millisecond
	maxQueuePause  = 500 * time.Millisecond
)

// queueForTurn returns nil if a rehearsed update can ask for the turn at once. Otherwise it
// sees to the update's place in the queue, waits a little, and returns errAgain.
func (sl *serialLane) queueForTurn(p *PendingUpdate, r *dryRunResult) error {
	place := r.queue.Place(r.link.Device)
	isTaken := r.turn.Open(r.size)
	isFree := !isTaken && len(r.queue) == 0
	if !isTaken && place == 0 || isFree && p.racesLost < racesBeforeQueueing {
		return nil
	}
	sl.mu.Lock()
	sl.sealer.endDryRun() // so that no seal waits for the queue
	sl.mu.Unlock()
	switch {
	case place < 0 && len(r.queue) == 0 && p.racesLost < racesBeforeQueueing:
		p.racesLost++
	case place < 0 && len(r.queue) == format.MaxQueue:
		sleep(sl.ctx, maxQueuePause)
	case place < 0, r.queue[place].Until-r.size < format.MaxReservationEpochs/2:
		p.queuedIn = r.link.Rule
		if err := sl.moveInQueue(p, format.JoinQueue); err != nil {
			return err
		}
	default:
		sleep(sl.ctx, min(time.Duration(place)*pausePerWaiter, maxQueuePause))
	}
	if isTaken && r.turn.IsBlockade() {
		sleepBeforeRetry(sl.ctx, 1)
	}
	return errAgain // the next rehearsal waits for a writer's turn
}

// leaveQueue gives up the place of an update that needs no turn after all. If that
// fails, the place lapses.
func (sl *serialLane) leaveQueue(p *PendingUpdate) {
	if p.queuedIn != 0 {
		sl.moveInQueue(p, format.LeaveQueue)
		p.queuedIn = 0
	}
}

// moveInQueue fails only if the device does, or the servers void the move. The next
// rehearsal shows what it has come to.
func (sl *serialLane) moveInQueue(p *PendingUpdate, move format.QueueMove) error {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	sl.sealer.endDryRun()
	if sl.fatal != nil {
		return sl.fatal
	}
	s := new(Draft).structure(p.policy, sl.config.Clock())
	s.Update.Reserve = &format.ReservationRequest{Rule: p.queuedIn, Move: move}
	f, err := sl.pipeline.signCounted(s, &Draft{})
	if err != nil {
		return err
	}
	if err := sl.await(sl.ctx, func() bool { return f.settled }); err != nil {
		return err
	}
	if f.dropped || f.unknown { // another copy of the home has used its counter
		return nil
	}
	if f.saved.Result.Status == format.Void && s.Update.KeyVersion == sl.verifier.Policy.KeyVersion {
		return voidError(f)
	}
	return nil
}
