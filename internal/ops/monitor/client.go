package monitor

import (
	"context"
	"errors"
	"net/http"
	"time"

	"forkguard.dev/forkguard/client"
)

// Client adds a client's /metrics, /healthz and /readyz to mux. A client is
// ready if a fresh read passes every check.
func Client(mux *http.ServeMux, c *client.Client) {
	times := stages{"forkguard_client_stage_seconds", "The time of reads and saves, and of each of their stages.", c.Stats().Stages()}
	handle(mux, collector{"forkguard_client_", func() []metric { return clientFigures(c) }}, func() bool { return true }, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if _, err := c.Stat(ctx, "/"); err != nil {
			return errors.New("a read fails")
		}
		return nil
	}, times)
}

func clientFigures(c *client.Client) []metric {
	s := c.Status()
	sent, received, _ := c.Traffic()
	stats := c.Stats()
	made, checked := client.Signatures()
	return []metric{
		{"alarm", boolValue(s.Alarm != nil), "1 if the device holds proof that the servers lied."},
		{"bad_answers_total", float64(s.BadAnswers), "Answers and blocks that failed their checks."},
		{"connected", boolValue(s.Node != ""), "1 if it is connected to a node."},
		{"epochs", float64(s.Head.Size), "Epochs in the newest history that it has accepted."},
		{"replayed_epochs_total", float64(s.Replayed), "Epochs that it has replayed itself."},
		{"pending_updates", float64(s.Pending), "Updates and seals that await an answer."},
		{"sealed", boolValue(s.Sealed), "1 if all its finished operations are sealed."},
		{"unproven_notes", float64(s.Floors), "Colleagues' notes that the servers have yet to extend."},
		{"reads_total", float64(s.Reads), "Fresh reads that it was asked for."},
		{"leased_reads_total", float64(s.LeasedReads), "Those of them that its cache answered under a lease."},
		{"leases", float64(s.Leases), "Leases that it holds."},
		{"locks", float64(s.Locks), "Locks that it holds."},
		{"round_trips_total", float64(stats.RoundTrips.Load()), "Requests that awaited an answer, without those for blocks."},
		{"sessions_total", float64(stats.Sessions.Load()), "Sessions with nodes that it has begun."},
		{"seals_total", float64(stats.Seals.Load()), "Seals that it has signed, renewals included."},
		{"releases_total", float64(stats.Releases.Load()), "Releases of pins that it has signed."},
		{"syncs_total", float64(stats.Syncs.Load()), "Syncs of its journal."},
		{"signatures_made_total", float64(made), "Signatures that its process has made."},
		{"signatures_checked_total", float64(checked), "Signatures that its process has checked."},
		{"sent_bytes_total", float64(sent), "Bytes sent to nodes."},
		{"received_bytes_total", float64(received), "Bytes received from nodes."},
	}
}
