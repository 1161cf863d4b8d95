package failover

import (
	"log/slog"
	"time"
)

// reportOutageAfter is longer than a change of nodes or of the leader takes.
const reportOutageAfter = 10 * time.Second

// An Outage is a time in which no node answers. Calls with no deadline, such as a mount's, wait
// through it, so the log says why. That is no warning: a call with a deadline gets the reason in its error.
type Outage struct {
	since      time.Time // zero while nodes answer
	isReported bool
}

// NoteFailure is called when a session has ended, with the time since which requests have been outstanding.
func (o *Outage) NoteFailure(log *slog.Logger, err error, waitingSince, now time.Time) {
	if o.since.IsZero() {
		o.since = now
	} else if !o.isReported && waitingSince.After(o.since) {
		o.since = waitingSince
	}
	if !o.isReported && now.Sub(o.since) >= reportOutageAfter {
		o.isReported = true
		log.Info("no node answers, so calls wait until one does: check the network and the cluster", "error", err)
	}
}

// End is called for each answer.
func (o *Outage) End(log *slog.Logger, now time.Time) {
	if o.isReported {
		log.Info("the nodes answer again", "after", now.Sub(o.since).Round(time.Second))
	}
	*o = Outage{}
}
