package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/sys/latency"
)

// Meters say where a node's time goes. They outlast any one frontend.
type Meters struct {
	Reads, Saves Stages
	Reply        latency.Histogram // building and signing one
	Apply        latency.Histogram // one entry of the log
	Checkpoint   latency.Histogram
}

// Stages are the times that operations of one kind spend at a node. The first three add up to the last.
type Stages struct {
	Prepare latency.Histogram // until it goes to the log: blocks, rations, recalls and batching
	Order   latency.Histogram // until it is in an epoch
	Answer  latency.Histogram // until its reply is ready to send: vouches, and the proof
	Total   latency.Histogram
}

// stageTimes say when an operation reached each stage. One that was ordered through another node has skipped some.
type stageTimes struct{ arrived, proposed, ordered time.Time }

func (s *Stages) observe(t *stageTimes, answered time.Time) {
	prepare := max(t.proposed.Sub(t.arrived), 0)
	s.Prepare.Observe(prepare)
	s.Order.Observe(t.ordered.Sub(t.arrived) - prepare)
	s.Answer.Observe(answered.Sub(t.ordered))
	s.Total.Observe(answered.Sub(t.arrived))
}
