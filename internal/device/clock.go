package device

import (
	"errors"
	"fmt"
	"time"

	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
)

// ErrClock means that the device cannot accept that old history has expired,
// because its clock and the servers' disagree, or did when it last worked.
var ErrClock = errors.New("this device's clock is wrong, or was")

// A difference between the device's clock and its node's is reported from this size on.
const notableSkew = time.Hour

// clocks is what a device knows of its node's calendar. Nothing proves that, so
// it never makes an answer acceptable.
type clocks struct {
	nodeDate   time.Time // in the last reply, or zero
	warnedSkew bool
}

// observeNodeDate takes the date in a reply, in Unix milliseconds. The mutex is held.
func (se *session) observeNodeDate(millis uint64, now time.Time) {
	if millis == 0 {
		return
	}
	se.nodeDate = time.UnixMilli(int64(millis))
	if !se.warnedSkew && se.nodeDate.Sub(now).Abs() > notableSkew {
		se.warnedSkew = true
		se.config.Logger.Warn("this device's clock and a node's disagree, so one of them is wrong",
			"here", formatDate(now), "there", formatDate(se.nodeDate))
	}
}

// EarliestNow returns the device's time, or that of its node's last reply if that is earlier. It is for
// what must not be given up too soon. Nothing may be granted by it, since servers choose it.
func (d *Device) EarliestNow() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, nodes := d.config.Clock(), d.session.nodeDate
	if nodes.IsZero() || now.Before(nodes) {
		return now
	}
	return nodes
}

func formatDate(t time.Time) string { return t.UTC().Format(time.DateTime + " MST") }

// blameClock turns a refusal that rests on dates into ErrClock, if a clock that is
// or was wrong would explain it. Other errors pass. The mutex is held.
func (se *session) blameClock(err error, now time.Time) error {
	refusal, ok := errors.AsType[*verify.DateError](err)
	if !ok {
		return err
	}
	if se.nodeDate.Sub(now) > state.ClockSlack(refusal.Retention)/2 {
		return clockError{err, fmt.Sprintf("it says %s, and the servers say %s. Set it right. If it is right, the servers are expiring history early",
			formatDate(now), formatDate(se.nodeDate))}
	}
	if refusal.OwnDate.IsZero() {
		return err
	}
	worked := formatDate(refusal.OwnDate)
	wayOut := fmt.Sprintf("until %s, or join as a new device", formatDate(refusal.OwnDate.Add(refusal.Retention/2)))
	if !se.evidence.datedEpochs.Disputed(refusal.Retention, now) { // only a person can know that both clocks were wrong alike
		return fmt.Errorf("%w. This device and its node dated that work %s. If it was really much earlier, both clocks were fast and nobody has lied: wait %s", err, worked, wayOut)
	}
	return clockError{err, fmt.Sprintf("it dated its own work %s while it was ahead of the servers' clocks. Wait %s", worked, wayOut)}
}

// A clockError is still a bad proof, so the device tries the other nodes, but it
// accuses nobody.
type clockError struct {
	refusal error
	advice  string
}

func (e clockError) Error() string {
	return fmt.Sprintf("%v, so it cannot accept that old history has expired: %s", ErrClock, e.advice)
}

func (e clockError) Unwrap() []error { return []error{ErrClock, e.refusal} }

// observeBadAnswer notes an answer that failed verification, and returns what to report if
// no good one comes. One node with a wrong clock of its own does not turn a matter
// of clocks into tampering. The mutex is held.
func (se *session) observeBadAnswer(earlier, err error) error {
	sameCause := errors.Is(earlier, ErrClock) && errors.As(err, new(*verify.DateError))
	switch {
	case errors.Is(err, ErrClock):
		return err
	case sameCause:
		return earlier
	}
	se.config.Logger.Warn("a node's answer failed verification", "error", err)
	se.badAnswers++
	return err
}
