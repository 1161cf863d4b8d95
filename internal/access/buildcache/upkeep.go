package buildcache

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	upkeepEvery = time.Second
	// A cache is trimmed this many times while its size is written to it.
	trimsPerTurnover = 50
	// An entry's recorded use may lag by an hour, or by this fraction of the time that unused entries last.
	useResolution   = time.Hour
	usesPerTurnover = 16
)

var errNotScratch = errors.New("evicted entries stay on the servers for the whole retention period, since the directory's rule was not --scratch when they were written")

// upkeep is what a writer does in the background: it records which entries were
// used, and trims the cache.
type upkeep struct {
	closing, closed chan struct{}

	mu   sync.Mutex
	used map[string]time.Time // each entry that was read, with the use that is on record
	// untilTrim counts down from 1 as entries are written. It starts at a random point,
	// so many short jobs trim as often as one long one, and share no counter.
	untilTrim float64

	forQuota quotaTrims
}

func (s *Store) startUpkeep(ctx context.Context) {
	u := &s.upkeep
	u.closing = make(chan struct{})
	u.closed = make(chan struct{})
	u.used = map[string]time.Time{}
	u.untilTrim = rand.Float64()
	go func() {
		defer close(u.closed)
		for last := false; !last; {
			select {
			case <-time.After(upkeepEvery):
			case <-u.closing:
				last = true
			}
			s.recordUses(ctx)
			s.trimIfDue(ctx)
		}
	}()
}

func (s *Store) finishUpkeep() {
	close(s.upkeep.closing)
	<-s.upkeep.closed
}

func (s *Store) noteUse(name string, recorded time.Time) {
	s.upkeep.mu.Lock()
	defer s.upkeep.mu.Unlock()
	s.upkeep.used[name] = recorded
}

func (s *Store) noteGrowth(size, maxSize int64) {
	s.upkeep.mu.Lock()
	defer s.upkeep.mu.Unlock()
	s.upkeep.untilTrim -= float64(size+entryOverhead) * trimsPerTurnover / float64(maxSize)
}

// recordUses skips entries that are far from eviction, or each hit would cost a write.
func (s *Store) recordUses(ctx context.Context) {
	s.upkeep.mu.Lock()
	used := s.upkeep.used
	s.upkeep.used = map[string]time.Time{}
	s.upkeep.mu.Unlock()
	if len(used) == 0 {
		return
	}
	s.breaker.do(ctx, func(ctx context.Context, p *progress) error {
		current, err := s.writableSettings(ctx)
		if err != nil {
			return err
		}
		now := time.Now()
		resolution := min(now.Sub(current.oldest)/usesPerTurnover, useResolution)
		var changes []client.Change
		for name, recorded := range used {
			if now.Sub(recorded).Abs() > resolution {
				changes = append(changes, client.SetAttr(name, client.Attr{AccessTime: &now}))
			}
		}
		return applyToPresent(ctx, s.client, changes, p.report)
	})
}

func (s *Store) trimIfDue(ctx context.Context) {
	s.upkeep.mu.Lock()
	remaining := s.upkeep.untilTrim
	s.upkeep.mu.Unlock()
	if remaining > 0 {
		return
	}
	err := s.breaker.do(ctx, func(ctx context.Context, p *progress) error {
		usage, err := Trim(ctx, s.client, path.Dir(s.entries), p.report)
		if usage.Evicted > 0 && usage.KeepsHistory {
			s.breaker.warnOnce(errNotScratch)
		}
		return err
	})
	if errors.Is(err, client.ErrNoAnswer) {
		return // it stays due
	}
	s.upkeep.mu.Lock()
	defer s.upkeep.mu.Unlock()
	s.upkeep.untilTrim += 1 - remaining
}
