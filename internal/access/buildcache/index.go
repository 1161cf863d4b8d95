package buildcache

import (
	"context"
	"errors"
	"path"
	"strings"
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
	// After so many hits in a row with no lease, the client would have had one by now if nobody wrote to the cache.
	busyAfter = 24
	// A lease on the present files is asked for at most this often.
	retakeAfter = 5 * time.Second
	// MaxStale is the most that [Options.Stale] may be. It is far less than servers keep an evicted entry.
	MaxStale = 10 * time.Minute
)

// An index looks entries up. While builds wait for that it lists the cache in the background,
// so that later hits need only fetch their blocks.
//
// While nobody else writes, the client keeps the listing under a lease on the whole cache. While others add entries, the
// index keeps it, under a lease on those that were there before. If hits may be old it needs none. A miss is always fresh.
type index struct {
	breaker *breaker
	client  *client.Client
	access  *access
	dir     string
	stale   time.Duration // see Options
	running sync.WaitGroup

	mu       sync.Mutex
	credit   int // how many more entries may be listed
	unleased int // hits in a row that have waited with no lease
	listing  *listing
}

// A guarantee says why a listing's entries may be used.
type guarantee int

const (
	wholeLease guarantee = iota // the client has them, and the index keeps none
	filesLease                  // see [client.Client.LeaseFiles]
	mayBeOld
)

// A listing is one pass over the cache.
type listing struct {
	guarantee guarantee
	began     time.Time
	stop      func()
	earned    chan struct{}

	// These are guarded by index.mu.
	lease   *client.Lease           // a filesLease is nil until it is granted
	entries map[string]*client.Info // by name; nil for one that has changed
	isOver  bool                    // no more will be listed
}

func (x *index) open(ctx context.Context, name string) (*client.File, error) {
	if info := x.listed(name); info != nil && !x.client.InDoubt() {
		if x.stale > 0 { // or else a lease answers for that
			if err := x.access.check(ctx); err != nil {
				return nil, err
			}
		}
		return x.client.OpenInfo(*info), nil
	}
	began := time.Now()
	file, err := x.client.OpenFile(ctx, name)
	if err == nil {
		x.earn(time.Since(began), file.Info().Lease)
	}
	return file, err
}

// listed returns an entry that needs no lookup, or nil.
func (x *index) listed(name string) *client.Info {
	x.mu.Lock()
	l := x.listing
	if l == nil {
		x.mu.Unlock()
		return nil
	}
	info, lease := l.entries[path.Base(name)], l.lease
	x.mu.Unlock()
	switch {
	case info == nil:
	case l.guarantee == filesLease && lease.Keeps(info), l.guarantee == mayBeOld && time.Since(l.began) < x.stale:
		return info
	}
	return nil
}

// forget follows a change by this device, which the next lookup must show. A lease sees to that by itself.
func (x *index) forget(name string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	switch l := x.listing; {
	case l == nil || l.guarantee != mayBeOld:
	case path.Dir(name) == x.dir && x.goesOn(l, mayBeOld):
		l.entries[path.Base(name)] = nil
	case strings.HasPrefix(x.dir+"/", name+"/"):
		l.stop()
		x.listing = nil
	}
}

// earn counts a hit that was looked up, perhaps under a lease on the whole cache.
func (x *index) earn(waited time.Duration, lease *client.Lease) {
	x.mu.Lock()
	defer x.mu.Unlock()
	wanted := wholeLease
	switch {
	case x.stale > 0:
		wanted, lease = mayBeOld, nil // any writer would end it
	case lease != nil:
		x.unleased = 0
	default:
		wanted = filesLease
		if x.unleased++; x.unleased < busyAfter {
			return
		}
	}
	x.credit += min(int(waited/waitPerEntry), maxPerHit)
	if l := x.listing; l != nil && x.goesOn(l, wanted) {
		select {
		case l.earned <- struct{}{}:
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
		l := &listing{guarantee: wanted, began: time.Now(), stop: stop, earned: make(chan struct{}, 1), lease: lease, entries: map[string]*client.Info{}}
		x.listing = l
		x.running.Go(func() { x.run(ctx, l) })
	}
}

// goesOn reports whether l is better than a new listing with some guarantee. x.mu is held.
func (x *index) goesOn(l *listing, wanted guarantee) bool {
	switch age := time.Since(l.began); {
	case l.guarantee == mayBeOld:
		return age < x.stale
	case l.guarantee == wholeLease:
		return l.lease.Remaining() > 0
	case wanted == wholeLease:
		return false
	default: // It leaves out newer entries, whose hits pay for the next.
		isOutgrown := l.isOver && x.credit > len(l.entries)+minCredit
		return age < retakeAfter || l.lease.Remaining() > 0 && !isOutgrown
	}
}

// run makes a listing. If that needs a lease of its own, it keeps that until ctx ends.
func (x *index) run(ctx context.Context, l *listing) {
	if l.guarantee != filesLease {
		x.list(ctx, l)
		return
	}
	lease, err := x.client.LeaseFiles(ctx, x.dir)
	if err != nil { // The lookups report any trouble.
		return
	}
	defer lease.Release()
	x.mu.Lock()
	l.lease = lease
	x.mu.Unlock()
	x.list(ctx, l)
	x.mu.Lock()
	l.isOver = true
	x.mu.Unlock()
	<-ctx.Done()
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
	if l.guarantee != wholeLease && !changed && info.Mode.IsRegular() {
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
