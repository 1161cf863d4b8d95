package gc

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const (
	samplesPerPeriod = 256
	maxSamples       = 4 * samplesPerPeriod
	// A crash loses at most this much of the running time.
	saveEvery = 10 * time.Minute
	// The date in a node's vote is renewed when it is off by this much.
	redateEvery = time.Hour
	// A vote that the log has lost is cast again after this long.
	revoteEvery = 10 * time.Second
)

// AgeTracker records when its node saw the history grow, and votes on how much
// of it is a retention period old. It measures ages in the node's running time,
// which no change of the calendar moves. Time in which the node was down does not
// count, and a node that loses the record starts from nothing, so every accident
// makes history look younger than it is.
type AgeTracker struct {
	Self    format.NodeID
	Ledger  *ledger.Ledger
	Propose func(item []byte) error
	File    string           // holds the record
	Clock   func() time.Time // the calendar
	Logger  *slog.Logger

	mu     sync.Mutex
	record ageRecord
}

// An ageRecord is a node's running time over all its restarts, and the heads that
// it saw along the way, oldest first.
type ageRecord struct {
	running time.Duration
	samples []sample
}

type sample struct {
	head format.Head
	seen time.Duration // the running time then
}

func (r *ageRecord) Code(c *codec.Coder) {
	codec.Int(c, (*int64)(&r.running))
	codec.Each(c, &r.samples, maxSamples, func(c *codec.Coder, s *sample) {
		s.head.Code(c)
		codec.Int(c, (*int64)(&s.seen))
	})
}

// add keeps a head, unless the last sample is the same or younger than spacing.
func (r *ageRecord) add(head format.Head, spacing time.Duration) {
	if n := len(r.samples); n > 0 {
		last := r.samples[n-1]
		if last.head == head || r.running-last.seen < spacing {
			return
		}
	}
	if len(r.samples) == maxSamples { // nothing has expired for long
		for i := range maxSamples / 2 {
			r.samples[i] = r.samples[2*i]
		}
		r.samples = r.samples[:maxSamples/2]
	}
	r.samples = append(r.samples, sample{head, r.running})
}

// Old returns the largest size of the history whose earlier states stopped answering reads at
// least a period ago, or 0. A head of another history, as after a rollback, dates nothing.
func (t *AgeTracker) Old(retention time.Duration) uint64 {
	age := retention + epoch.ShownFor(retention)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range slices.Backward(t.record.samples) {
		if t.record.running-s.seen >= age && t.Ledger.History.Contains(s.head) {
			return s.head.Size
		}
	}
	return 0
}

// Run returns when ctx ends.
func (t *AgeTracker) Run(ctx context.Context) {
	t.load()
	defer t.save()
	observed := time.Now()
	saved := observed
	var voted time.Time
	for sleep(ctx, pollEvery) == nil {
		retention := t.Ledger.History.Tip().State.Policy.Retention()
		spacing := sampleSpacing(retention)
		observed = t.observe(observed, spacing)
		if observed.Sub(saved) >= min(spacing, saveEvery) {
			t.save()
			saved = observed
		}
		if retention > 0 && observed.Sub(voted) >= min(spacing, revoteEvery) {
			t.vote(retention, min(spacing, redateEvery))
			voted = observed
		}
	}
}

func sampleSpacing(retention time.Duration) time.Duration {
	if retention == 0 {
		return 24 * time.Hour // in case a period is set later
	}
	return retention / samplesPerPeriod
}

// observe adds the time since the last observation, and returns that of this one.
func (t *AgeTracker) observe(last time.Time, spacing time.Duration) time.Time {
	head := t.Ledger.History.Head(t.Ledger.History.Tip().Size())
	horizon := t.Ledger.History.Horizon()
	now := time.Now() // after the head, which is therefore no younger
	t.mu.Lock()
	defer t.mu.Unlock()
	t.record.running += now.Sub(last)
	t.record.samples = slices.DeleteFunc(t.record.samples, func(s sample) bool { return s.head.Size < horizon })
	t.record.add(head, spacing)
	return now
}

// vote proposes this node's opinion, if the log has another.
func (t *AgeTracker) vote(retention, dateTolerance time.Duration) {
	vote := epoch.AgeVote{Node: t.Self, Old: t.Old(retention), Date: t.Clock().UnixNano()}
	last := t.Ledger.History.AgeVoteOf(t.Self)
	unchanged := vote.Old == last.Old && time.Duration(vote.Date-last.Date).Abs() < dateTolerance
	if vote.Old == 0 || unchanged {
		return
	}
	item := epoch.Item{Age: &vote}
	rand.Read(item.Tickets[:])
	t.Propose(codec.Encode(&item)) // if this is lost, the next vote finds the log unchanged
}

func (t *AgeTracker) load() {
	var record ageRecord
	data, err := os.ReadFile(t.File)
	if err != nil || codec.Decode(data, &record) != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.record = record
}

func (t *AgeTracker) save() {
	t.mu.Lock()
	data := codec.Encode(&t.record)
	t.mu.Unlock()
	if err := durable.WriteFile(t.File, data); err != nil {
		t.Logger.Warn("cannot record the age of the history, so a restart will delay its expiry", "error", err)
	}
}
