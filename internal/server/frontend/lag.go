package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/server/fair"
)

// A device that accepts no vouches must replay the history up to each of its
// operations. If the history grows faster than it replays, each operation takes
// longer than the last, without bound. So its node measures how fast it replays,
// and while it lags all nodes apply backpressure to the heaviest users: see package fair.
const (
	// A device lags if it has yet to replay lagBytes, and the oldest were sent lagAfter ago.
	lagBytes = 256 << 10
	lagAfter = 300 * time.Millisecond
	// One that has replayed nothing for this long is not waited for.
	replayIdle = 10 * time.Second
	// A node looks for lag this often.
	lagEvery = 100 * time.Millisecond
	// maxSentReplays bounds a backlog's memory. Later replies are merged into the last.
	maxSentReplays = 256
)

// A Lag says that a node has devices that accept no vouches, and how fast the slowest replays.
type Lag struct {
	BytesPerSecond uint64 // fair.NoLag if all keep up
}

func (l *Lag) Code(c *codec.Coder) { codec.Uint(c, &l.BytesPerSecond) }

// A backlog is what a session has been sent to replay, and has not yet vouched for.
type backlog struct {
	sent      []sentReplay // the oldest first
	bytes     int
	vouchedAt time.Time

	// These are moving sums over the last few replies that it has replayed.
	doneBytes int
	doneTime  time.Duration

	capacity capacity
}

type sentReplay struct {
	size  uint64 // of the head that it leads to
	bytes int
	at    time.Time
}

func (b *backlog) add(r sentReplay) {
	if len(b.sent) == 0 {
		b.capacity.beginWork(r.at)
	}
	b.bytes += r.bytes
	if len(b.sent) < maxSentReplays {
		b.sent = append(b.sent, r)
		return
	}
	last := &b.sent[len(b.sent)-1]
	last.size = r.size
	last.bytes += r.bytes
}

// vouched takes off the replies that lead up to a size.
func (b *backlog) vouched(size uint64, now time.Time) {
	for len(b.sent) > 0 && b.sent[0].size <= size {
		b.doneTime += b.spentOnOldest(now) - b.doneTime/4
		b.doneBytes += b.sent[0].bytes - b.doneBytes/4
		b.bytes -= b.sent[0].bytes
		b.capacity.noteDone(b.sent[0].bytes, now)
		b.sent = b.sent[1:]
		b.vouchedAt = now
	}
}

// spentOnOldest returns how long the oldest reply has been the next to be replayed.
func (b *backlog) spentOnOldest(now time.Time) time.Duration {
	return min(now.Sub(b.sent[0].at), now.Sub(b.vouchedAt))
}

func (b *backlog) active(now time.Time) bool { return now.Sub(b.vouchedAt) < replayIdle }

func (b *backlog) lags(now time.Time) bool {
	return b.active(now) && b.bytes >= lagBytes && now.Sub(b.sent[0].at) >= lagAfter
}

// rate returns the bytes a second that a lagging device replays, if it is about to
// finish its oldest reply. For any other device it returns fair.NoLag.
func (b *backlog) rate(now time.Time) uint64 {
	if !b.lags(now) {
		return fair.NoLag
	}
	took := max(b.doneTime+b.spentOnOldest(now), time.Millisecond)
	return uint64(float64(b.doneBytes+b.sent[0].bytes) / took.Seconds())
}

// backpressure watches this node's devices that accept no vouches.
type backpressure struct {
	replayers   map[*session]struct{}
	lagLookedAt time.Time
	lagLoggedAt time.Time
}

// findLag tells all nodes of this node's slowest replaying device. The front's mutex is held.
func (f *Frontend) findLag(now time.Time) {
	if now.Sub(f.lagLookedAt) < lagEvery {
		return
	}
	f.lagLookedAt = now
	var slowest *session
	for s := range f.replayers {
		if s.backlog.active(now) && (slowest == nil || s.backlog.rate(now) < slowest.backlog.rate(now)) {
			slowest = s
		}
	}
	if slowest == nil {
		return
	}
	lag := Lag{slowest.backlog.rate(now)}
	f.Broadcast(PeerMsg{Lag: &lag})
	f.shares.NoteReplayer(lag.BytesPerSecond, now)
	if lag.BytesPerSecond < 2*fair.ByteRate && now.Sub(f.lagLoggedAt) > time.Minute {
		f.lagLoggedAt = now
		policy := f.tip.State.Policy
		f.Logger.Warn("the heaviest users are slowed for a device that replays slowly", "device", slowest.device,
			"user", policy.Users[slowest.user].Name, "bytes a second", lag.BytesPerSecond)
	}
}

// HearLag takes another node's report of its slowest device.
func (f *Frontend) HearLag(lag Lag) { f.shares.NoteReplayer(lag.BytesPerSecond, time.Now()) }
