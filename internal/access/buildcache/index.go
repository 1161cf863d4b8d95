package buildcache

import (
	"context"
	"errors"
	"path"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	// A hit that waited for its lookup pays for listing one entry for each waitPerEntry, up to maxPerHit.
	// So a short build, or one near the servers, lists little of a large cache.
	waitPerEntry = 50 * time.Microsecond
	maxPerHit    = 1024
	// minCredit is what a listing needs to start. Entries come in pages of 4,096, so it may run into debt.
	minCredit = 1024
	maxDebt   = 2560
	// maxListed entries fit in the client's memory for leases.
	maxListed = 100_000
	// MaxStale is the most that [Options.Stale] may be. It is far less than servers keep an evicted entry.
	MaxStale = 10 * time.Minute
)

// An index looks entries up. While builds wait for that it lists the cache in the background,
// so that later hits need only fetch their blocks.
//
// Under a lease the client keeps the listing, and its answers stay fresh. Otherwise the
// index keeps it, but only if its hits may be old. A miss is always fresh.
type index struct {
	breaker *breaker
	client  *client.Client
	dir     string
	stale   time.Duration // see Options
	running sync.WaitGroup

	mu      sync.Mutex
	credit  int // how many more entries may be listed
	listing *listing
}

// A listing is one pass over the cache.
type listing struct {
	lease   *client.Lease
	ends    time.Time // if it has no lease
	stop    func()
	earned  chan struct{}
	entries map[string]*client.Info // by name, if it has no lease; nil for one that has changed; guarded by index.mu
}

func (l *listing) isCurrent() bool {
	if l == nil {
		return false
	}
	if l.lease != nil {
		return l.lease.Remaining() > 0
	}
	return time.Now().Before(l.ends)
}

func (x *index) open(ctx context.Context, name string) (*client.File, error) {
	if info := x.listed(name); info != nil && !x.client.InDoubt() {
		return x.client.OpenInfo(*info), nil
	}
	began := time.Now()
	file, err := x.client.OpenFile(ctx, name)
	if err == nil {
		x.earn(time.Since(began), file.Info().Lease)
	}
	return file, err
}

func (x *index) listed(name string) *client.Info {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !x.listing.isCurrent() {
		return nil
	}
	return x.listing.entries[path.Base(name)]
}

// forget follows a change by this store, which its next lookup must show.
func (x *index) forget(name string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.stale > 0 && x.listing.isCurrent() {
		x.listing.entries[path.Base(name)] = nil
	}
}

func (x *index) earn(waited time.Duration, lease *client.Lease) {
	if x.stale > 0 {
		lease = nil // any writer would end it
	} else if lease == nil {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.credit += min(int(waited/waitPerEntry), maxPerHit)
	if x.listing.isCurrent() {
		select {
		case x.listing.earned <- struct{}{}:
		default:
		}
		return
	}
	if x.listing != nil { // the next must be paid for anew
		x.listing.stop()
		x.listing = nil
		x.credit = 0
	}
	if x.credit >= minCredit && x.breaker.ctx.Err() == nil {
		ctx, stop := context.WithCancel(x.breaker.ctx)
		l := &listing{lease: lease, ends: time.Now().Add(x.stale), stop: stop, earned: make(chan struct{}, 1), entries: map[string]*client.Info{}}
		x.listing = l
		x.running.Go(func() { x.list(ctx, l) })
	}
}

// list leaves all trouble but tampering for the lookups to report.
func (x *index) list(ctx context.Context, l *listing) {
	count := 0
	for info, err := range x.client.List(ctx, x.dir) {
		if errors.Is(err, client.ErrTampering) {
			x.breaker.warnOnce(err)
		}
		count++
		if err != nil || count > maxListed {
			return
		}
		for !x.add(l, &info) {
			select {
			case <-l.earned:
			case <-ctx.Done():
				return
			}
		}
	}
}

// add reports whether there was credit.
func (x *index) add(l *listing, info *client.Info) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.credit <= -maxDebt {
		return false
	}
	x.credit--
	_, changed := l.entries[info.Name]
	if l.lease == nil && !changed && info.Mode.IsRegular() {
		l.entries[info.Name] = info
	}
	return true
}

// wait returns once the listings have ended, as they do with the breaker.
func (x *index) wait() {
	x.mu.Lock() // after which none starts
	x.listing = nil
	x.mu.Unlock()
	x.running.Wait()
}
