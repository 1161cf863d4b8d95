// Package latency counts durations in histograms, cheaply enough for every operation.
package latency

import (
	"slices"
	"sync/atomic"
	"time"
)

// bounds are the buckets' upper ends, in microseconds. They are closest together where operations usually are.
var bounds = [...]int64{
	25, 50, 100, 250, 500, 1e3, 1500, 2e3, 3e3, 4e3, 5e3, 7500, 10e3, 15e3, 25e3, 50e3, 100e3, 250e3, 500e3, 1e6, 2500e3, 10e6,
}

// A Histogram is safe for concurrent use. The zero value is empty.
type Histogram struct {
	counts [len(bounds) + 1]atomic.Uint64
	micros atomic.Int64
}

// Observe counts one duration.
func (h *Histogram) Observe(d time.Duration) {
	micros := d.Microseconds()
	bucket, _ := slices.BinarySearch(bounds[:], micros)
	h.counts[bucket].Add(1)
	h.micros.Add(micros)
}

// Since counts the time that has passed since a moment.
func (h *Histogram) Since(began time.Time) { h.Observe(time.Since(began)) }

// Read returns the number of durations, their sum, and how many are at most each bound. Times are in seconds.
func (h *Histogram) Read() (count uint64, sum float64, atMost map[float64]uint64) {
	atMost = make(map[float64]uint64, len(bounds))
	for i, bound := range bounds {
		count += h.counts[i].Load()
		atMost[float64(bound)/1e6] = count
	}
	return count + h.counts[len(bounds)].Load(), float64(h.micros.Load()) / 1e6, atMost
}
