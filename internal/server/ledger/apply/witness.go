package apply

import (
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
)

// An epoch's witness falls out of the walk that has applied it. Later it can be had only by applying the epoch again,
// which costs about replayWorth times as much. So a node takes it from the walk while it is asked for that share of replays.
const replayWorth = 8

// replayDemand says how many of the last epochs have been replayed. It is safe for concurrent use.
type replayDemand struct{ credit atomic.Int64 }

func (d *replayDemand) noteReplay() {
	if d.credit.Load() < replayWorth*replayWorth {
		d.credit.Add(replayWorth)
	}
}

// expectsReplay is called once for each epoch that has structures. One replay alone is no demand.
func (d *replayDemand) expectsReplay() bool {
	return d.credit.Load() > 0 && d.credit.Add(-1) >= replayWorth
}

// finishWalk releases the walk, and gives the epoch its Replay. The walk of a large epoch is seen to while the next is applied.
func (b *epochBuilder) finishWalk(finishCommit func()) {
	e, wr, before := b.Epoch, b.writer, b.before.View()
	var isKept, isExpected bool
	if len(e.Counted) > 0 && !wr.tree.Halted() {
		isTight := b.stray <= tip.MaxStrayBytes
		isKept, isExpected = wr.history.Witnesses.Wants(e) && isTight, wr.demand.expectsReplay() && isTight
	}
	var witness proof.Witness
	earlier := &wr.finishing[e.Header.Number%uint64(len(wr.finishing))]
	if *earlier != nil {
		(*earlier)()
	}
	finish := b.inLane(func() {
		finishCommit()
		if isKept || isExpected {
			witness = before.Witness(&b.walk)
		}
		if isKept {
			wr.history.Witnesses.Add(e.Header.Number, witness)
		}
		b.walk.Release()
	})
	if *earlier = finish; lanesFor(e.Weight) == 1 {
		finish()
	}
	switch {
	case isExpected:
		e.Replay = wr.replay(func() (*proof.Epoch, error) {
			finish()
			return wr.history.ReplayWith(witness, e), nil
		})
	case len(e.Counted) > 0:
		e.Replay = wr.replay(func() (*proof.Epoch, error) { return wr.history.ReplayOf(before, e) })
	case len(e.Pins.Releases) > 0:
		e.Replay = sync.OnceValues(func() (*proof.Epoch, error) { return wr.history.ReplayOf(before, e) })
	}
}

func (wr *Writer) replay(build func() (*proof.Epoch, error)) func() (*proof.Epoch, error) {
	return sync.OnceValues(func() (*proof.Epoch, error) {
		wr.demand.noteReplay()
		return build()
	})
}
