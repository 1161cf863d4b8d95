package admit

import "time"

const (
	firstPause = 10 * time.Millisecond
	maxPause   = 500 * time.Millisecond
)

// A Backoff is the pause that one client is asked for when it is refused. That doubles for as long
// as the last one has not helped. It is for one goroutine at a time.
type Backoff struct {
	pause time.Duration
	until time.Time
}

// Next is called for each refusal.
func (b *Backoff) Next(now time.Time) time.Duration {
	switch rested := now.Sub(b.until); {
	case rested > maxPause:
		b.pause = firstPause
	case rested >= 0:
		b.pause = min(2*b.pause, maxPause)
	default:
		return b.pause
	}
	b.until = now.Add(b.pause)
	return b.pause
}
