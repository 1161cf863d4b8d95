//go:build linux

package writeback

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

const (
	// leasePause is how long a directory is left alone after asking for its lease.
	leasePause = 3 * time.Second
	// widenAfter is how many leases are asked for below a directory, within
	// leasePause, before that of the directory is asked for instead.
	widenAfter = 3
	maxAsked   = 1024
)

// A leaser asks for exclusive leases where the mount makes changes, one at a time
// and in the background. A nil leaser asks for none.
type leaser struct {
	client   *client.Client
	life     context.Context
	firstUse func() // is called before anything is deferred under a lease

	mu     sync.Mutex
	asking bool
	asked  map[string]time.Time
	used   []*client.Lease
}

// noteUse comes before a change is deferred under some leases. A stale view must not be
// older than they are, or a name that is claimed as a lock would guard old data.
func (l *leaser) noteUse(leases []*client.Lease) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lease := range leases {
		if !slices.Contains(l.used, lease) {
			l.firstUse()
			l.used = slices.DeleteFunc(l.used, func(old *client.Lease) bool { return old.Remaining() == 0 })
			l.used = append(l.used, lease)
		}
	}
}

// want asks for the lease of dir, or of a directory above it.
func (l *leaser) want(dir string) {
	if l == nil || dir == "/" {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.asking {
		return
	}
	l.forgetOld()
	if _, recent := l.asked[dir]; recent || len(l.asked) >= maxAsked {
		return
	}
	dir = l.widen(dir)
	l.asked[dir] = time.Now()
	l.asking = true
	go l.ask(dir)
}

func (l *leaser) forgetOld() {
	if l.asked == nil {
		l.asked = map[string]time.Time{}
	}
	for dir, when := range l.asked {
		if time.Since(when) > leasePause {
			delete(l.asked, dir)
		}
	}
}

// widen returns the nearest directory above dir in which changes are spreading, or dir.
func (l *leaser) widen(dir string) string {
	for above := path.Dir(dir); above != "/"; above = path.Dir(above) {
		if _, refused := l.asked[above]; refused {
			break
		}
		below := 0
		for other := range l.asked {
			if meta.IsWithin(other, above) {
				below++
			}
		}
		if below >= widenAfter {
			return above
		}
	}
	return dir
}

func (l *leaser) ask(dir string) {
	ctx, cancel := context.WithTimeout(l.life, leasePause)
	defer cancel()
	_, _ = l.client.Own(ctx, dir) // If it is refused, changes there go on being saved at once.
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asking = false
}
