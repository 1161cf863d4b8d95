package buildcache

import (
	"context"
	"path"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// futileTrimRest is how long refusals start no trim after one that evicted nothing, as under a user's quota.
const futileTrimRest = time.Minute

// excessOverQuotas returns how much must be evicted to free a tenth of the room that directories' quotas leave
// for the entries. Users' quotas are left out: evicting everybody's entries is no way to meet one.
func excessOverQuotas(ctx context.Context, c *client.Client, dir string, entries []listedEntry) (excess client.Usage, err error) {
	if !c.KnowsOfQuotas() {
		return excess, nil
	}
	own := client.Usage{Files: int64(len(entries))}
	for _, e := range entries {
		own.Bytes += e.size - entryOverhead
	}
	over := func(own, used, limit int64) int64 {
		room := limit - (used - own)
		if limit == 0 || room <= 0 { // other files alone fill the quota, so no eviction makes room
			return 0
		}
		return own - (room - max(room/freeFraction, 1))
	}
	quotas, err := c.QuotasAt(ctx, dir)
	for _, q := range quotas {
		if q.Used != nil && !q.OfUser() {
			excess.Bytes = max(excess.Bytes, over(own.Bytes, q.Used.Bytes, q.Limit.Bytes))
			excess.Files = max(excess.Files, over(own.Files, q.Used.Files, q.Limit.Files))
		}
	}
	return excess, err
}

// quotaTrims lets the saves that a quota refuses at once share one trim.
type quotaTrims struct {
	mu     sync.Mutex
	ended  time.Time
	futile bool
}

// makeRoom follows the refusal of a save that began at some time, and reports whether to try it again.
func (s *Store) makeRoom(ctx context.Context, began time.Time, p *progress) bool {
	t := &s.upkeep.forQuota
	resume := p.pause() // whoever has the mutex notices silent servers
	t.mu.Lock()
	defer t.mu.Unlock()
	resume()
	if t.ended.After(began) {
		return true
	}
	if t.futile && time.Since(t.ended) < futileTrimRest {
		return false
	}
	usage, err := Trim(ctx, s.client, path.Dir(s.entries), p.report)
	t.ended = time.Now()
	t.futile = usage.Evicted == 0
	return err == nil // another job may have just made the room
}
