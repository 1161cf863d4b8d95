package apply

import (
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
	"forkguard.dev/forkguard/internal/sys/crew"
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

// finishWalk gives the epoch its Replay and its edits, and releases the walk. It leaves that to another
// goroutine, unless finishCommit is nil because nothing was stored.
func (b *epochBuilder) finishWalk(finishCommit func()) {
	e, wr, before := b.Epoch, b.writer, b.before.View()
	replayAgain := func() (*proof.Epoch, error) { return wr.history.ReplayOf(before, e) }
	if finishCommit == nil {
		b.walk.Release()
		wr.owners.settle()
		if len(e.Counted)+len(e.Pins.Releases) > 0 {
			e.Replay = sync.OnceValues(replayAgain)
		}
		return
	}
	isTight := b.stray <= tip.MaxStrayBytes
	isKept, isExpected := wr.history.Witnesses.Wants(e) && isTight, wr.demand.expectsReplay() && isTight
	witness := sync.OnceValue(func() (w proof.Witness) {
		if isKept || isExpected {
			w = before.Witness(&b.walk)
		}
		if isKept {
			wr.history.Witnesses.Add(e.Header.Number, w)
		}
		return w
	})
	if e.Replay = wr.replay(replayAgain); isExpected {
		e.Replay = wr.replay(func() (*proof.Epoch, error) { return wr.history.ReplayWith(witness(), e), nil })
	}
	var edits atomic.Pointer[layers.Edits]
	finish := sync.OnceFunc(func() {
		witness() // which vouchers wait for
		finishCommit()
		wr.owners.settle()
		edits.Store(layers.EditsOf(&b.walk, before.Version, b.edited))
		b.walk.Release()
	})
	e.TakeEdits = func() *layers.Edits {
		finish()
		return edits.Swap(nil)
	}
	earlier := &wr.finishing[e.Header.Number%uint64(len(wr.finishing))]
	if *earlier != nil {
		(*earlier)()
	}
	*earlier = finish
	go func() {
		crew.GrowStack()
		finish()
	}()
}

func (wr *Writer) replay(build func() (*proof.Epoch, error)) func() (*proof.Epoch, error) {
	return sync.OnceValues(func() (*proof.Epoch, error) {
		wr.demand.noteReplay()
		return build()
	})
}
