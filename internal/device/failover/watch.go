// Package failover decides when a device gives up a node, and which it tries next. No node is trusted,
// and this package reads no message, so a fault here can cost time and nothing else.
package failover

import (
	"errors"
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node is given up when it says nothing for SilentFor, or answers nothing for
// StalledFor. Each failure in a row adds as much again, up to MaxScale times,
// so that a slow network or an overloaded cluster is not made worse.
const (
	SilentFor  = 500 * time.Millisecond
	StalledFor = 4 * time.Second
	MaxScale   = 8
	MaxBackoff = 250 * time.Millisecond
	// A node may also be silent for this many times the usual wait for an answer. While all nodes are
	// busy, a change only adds a handshake, and has all that is unanswered done twice.
	usualWaits = 6
	// A slow handshake shows a node that many are joining. It may be silent for usualWaits times as long,
	// and if the session fails, the device pauses for about as long as the handshake took, up to maxCrowdedBackoff.
	maxCrowdedBackoff = 2 * time.Second

	// A device that accepts no vouches is as patient as it can be for heavyFor after a
	// reply of HeavyReplay bytes. Such replies are slow to build, to send and to check.
	// And a change of nodes gives its reads new tickets, which it must then replay up to.
	HeavyReplay = 128 << 10
	heavyFor    = 10 * time.Second

	// Epochs without an answer count as progress for this long, stretched as above, since a
	// node can trickle true ones for ever. The next node goes on from where the device is by then.
	CatchUpFor = 20 * time.Second

	// A large frame may take longer than a node's answer should. That is either a slow
	// link or a node that trickles, so the first such node is given up. For slowLinkFor
	// afterwards, frames get the time that they need at slowestLink bytes a second.
	slowestLink = 64 << 10
	slowLinkFor = time.Minute
)

// A Watch knows how long a device's node has kept it waiting, and how long it may. It is not safe for concurrent use.
type Watch struct {
	Failures                int // sessions in a row that answered nothing
	LastHeard, LastAnswered time.Time
	// CatchingUp is since when this session has brought epochs and no answer, or zero.
	CatchingUp time.Time

	heavyUntil    time.Time     // see heavyFor
	slowLinkUntil time.Time     // see slowLinkFor
	nextStandby   time.Time     // see standbyEvery
	usualWait     time.Duration // for the next answer: a moving average
	lastHandshake time.Duration // how long it took, until its session has brought an answer
	slowDials     int           // how many in a row were given up during the handshake
}

// Scale stretches a timeout after some failures in a row.
func Scale(d time.Duration, failures int) time.Duration {
	return d * time.Duration(min(1+failures/3, MaxScale))
}

// BeginWait is called when a session begins, or has a request again after none.
func (w *Watch) BeginWait(now time.Time) { w.LastHeard, w.LastAnswered = now, now }

// BePatient makes the limits as long as they can be for a while: see heavyFor.
func (w *Watch) BePatient(now time.Time) { w.heavyUntil = now.Add(heavyFor) }

// silenceLimit returns how long a node may say nothing.
func (w *Watch) silenceLimit(now time.Time) time.Duration {
	if now.Before(w.heavyUntil) {
		return MaxScale * SilentFor
	}
	wait := max(w.usualWait, min(w.lastHandshake, MaxScale*SilentFor/usualWaits))
	return max(Scale(SilentFor, w.Failures), usualWaits*wait)
}

// stallLimit returns how long a node may answer nothing.
func (w *Watch) stallLimit(now time.Time) time.Duration {
	limit := Scale(StalledFor, 3*w.Failures)
	if now.Before(w.heavyUntil) {
		return max(limit, heavyFor)
	}
	return limit
}

// DialLimit returns how long a node may take to connect. Once several were too slow, the next is
// unlikely to be faster, and each handshake that is given up makes them slower.
func (w *Watch) DialLimit(now time.Time) time.Duration {
	if w.slowDials >= 3 {
		return MaxScale * SilentFor
	}
	return w.silenceLimit(now)
}

// NoteDial is given the dial that a session is to follow.
func (w *Watch) NoteDial(dialled *Dialled) {
	w.lastHandshake = 0
	if dialled.Err == nil && w.Failures > 0 {
		w.lastHandshake = dialled.Conn.Handshake
	}
	if errors.Is(dialled.Err, wire.ErrSlowHandshake) {
		w.slowDials++
	} else {
		w.slowDials = 0
	}
}

// NoteAnswer is called for each reply that answers anything.
func (w *Watch) NoteAnswer(now time.Time) {
	waited := min(now.Sub(w.LastAnswered), MaxScale*SilentFor/usualWaits)
	w.usualWait += (waited - w.usualWait) / 4
	w.lastHandshake = 0
	w.LastAnswered = now
	w.Failures = 0
	w.CatchingUp = time.Time{}
}

// NoteCatchingUp takes a long replay for progress, for a time.
func (w *Watch) NoteCatchingUp(now time.Time) {
	if w.CatchingUp.IsZero() {
		w.CatchingUp = now
	}
	if now.Sub(w.CatchingUp) < Scale(CatchUpFor, 3*w.Failures) {
		w.LastAnswered = now
	}
}

// Excuse is told how late the device's own timer is. For that long its process had no CPU, or was verifying a
// reply, so it could hear nothing. If that counted against the node, a busy machine would add handshakes to its load.
func (w *Watch) Excuse(late time.Duration, now time.Time) {
	if late > 0 {
		w.LastHeard = w.LastHeard.Add(min(late, now.Sub(w.LastHeard)))
	}
}

// IsSilent reports whether the node has said nothing for too long.
func (w *Watch) IsSilent(now time.Time) bool { return now.Sub(w.LastHeard) > w.silenceLimit(now) }

// HasStalled reports whether the node has taken too long to answer, given how many bytes of requests and of
// a reply have had to travel. A device that replays everything expects large replies.
func (w *Watch) HasStalled(bytes int, expectsLarge bool, now time.Time) bool {
	overdue := now.Sub(w.LastAnswered) - w.stallLimit(now)
	if overdue <= 0 {
		return false
	}
	if transfer := time.Duration(bytes) * time.Second / slowestLink; overdue > transfer {
		return true
	}
	knownSlow := now.Before(w.slowLinkUntil) || expectsLarge
	w.slowLinkUntil = now.Add(slowLinkFor)
	return !knownSlow
}

// RedialPause returns how long a device waits at most before it dials again, once several sessions have failed.
func (w *Watch) RedialPause() time.Duration {
	return max(Backoff(w.Failures), min(w.lastHandshake, maxCrowdedBackoff))
}

// Backoff returns the longest pause after some failures in a row.
func Backoff(failures int) time.Duration {
	return min(time.Duration(failures)*20*time.Millisecond, MaxBackoff)
}
