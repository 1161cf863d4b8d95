// Package meter keeps the figures of a device. Nothing that the device decides rests on them.
package meter

import (
	"sync/atomic"

	"forkguard.dev/forkguard/internal/sys/latency"
)

// Stats say where a device's time goes, and count what costs it most. They are safe for
// concurrent use, so several devices can add to one. The zero value is ready.
type Stats struct {
	// Read is the whole of a fresh read that went to the servers. ReadQueue is its wait to be
	// signed and sent, and ReadServers the time from there until its reply has been verified.
	Read, ReadQueue, ReadServers latency.Histogram
	// Save is from an update's submission until Wait returns its outcome. One that meets a lease counts once, with all its attempts.
	// SaveServers is from each attempt's signature, and includes the sync before it is sent.
	Save, SaveServers latency.Histogram
	// Finish is the wait of an answer that has been verified: for the disk, and for a seal if it needs one.
	Finish latency.Histogram
	// Verify is the check of one reply, and Sync one sync of the journal.
	Verify, Sync latency.Histogram

	// RoundTrips counts the requests that awaited an answer: batches of reads, counted
	// structures, and calls to the archive. Blocks that travel apart are left out.
	RoundTrips atomic.Uint64
	// Sessions counts those that began, Seals and Releases those that were signed, and Syncs those of the journal and its folder.
	Sessions, Seals, Releases, Syncs atomic.Uint64
}

// Stages returns the histograms by name.
func (s *Stats) Stages() map[string]*latency.Histogram {
	return map[string]*latency.Histogram{
		"read": &s.Read, "read_queue": &s.ReadQueue, "read_servers": &s.ReadServers,
		"save": &s.Save, "save_servers": &s.SaveServers,
		"finish": &s.Finish, "verify": &s.Verify, "sync": &s.Sync,
	}
}
