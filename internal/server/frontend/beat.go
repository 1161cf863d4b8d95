package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/crew"
	"forkguard.dev/forkguard/internal/sys/punctual"
)

// A beat is when a crowded node sends its items. A request can do nothing before the next one, so between
// two beats only vouchers are listened to. Each beat takes all that has arrived, and then makes the item.
// One that finds nothing is the last, and the next request starts them again. The sequencer's mutex guards it.
type beat struct {
	inbox     *wire.Inbox
	timer     *punctual.Timer
	due       time.Time
	isResting bool
}

// newBeat returns one that calls strike when its timer has ended, and the requests have been taken.
func newBeat(inbox *wire.Inbox, strike func()) beat {
	task := crew.NewTask(strike)
	return beat{inbox: inbox, timer: punctual.New(func() { inbox.Collect(task) })}
}

// rest begins after an item. It keeps in step with the last rest, unless that ended long ago.
func (b *beat) rest(period time.Duration, now time.Time) {
	if b.due = b.due.Add(period); b.due.Sub(now) < period/2 {
		b.due = now.Add(period)
	}
	b.isResting = true
	b.inbox.Rest(true)
	b.timer.Set(b.due)
}

// strike ends a rest that is over, and calls propose, which may begin the next.
func (b *beat) strike(propose func(time.Time), now time.Time) {
	b.isResting = b.isResting && now.Before(b.due)
	propose(now)
	b.inbox.Rest(b.isResting)
}
