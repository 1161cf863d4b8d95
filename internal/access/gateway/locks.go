package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/access/links"
)

// maxLocks and maxOwner bound the table of locks at about 50 MB.
const (
	maxLocks = 10_000
	maxOwner = 4 << 10
)

// A lock is one of WebDAV's exclusive write locks.
type lock struct {
	Token   string
	Path    string // with no symlink
	IsDeep  bool
	URL     string    // by which it was taken
	Owner   string    // as XML
	Expires time.Time // or zero if it never does
}

func (l lock) hasExpired(now time.Time) bool { return !l.Expires.IsZero() && !now.Before(l.Expires) }

// covers reports whether the entry at a path is locked by l.
func (l lock) covers(at string) bool { return at == l.Path || l.IsDeep && links.IsWithin(at, l.Path) }

// A touch is what a request does at one path, which has no symlink.
type touch struct {
	entry
	// changesName is set if the name is added, removed or given to another entry. That changes its directory, and all below it.
	changesName bool
}

// guards reports whether a request needs l's token for a touch, as far as paths can tell.
func (l lock) guards(t touch) bool {
	return l.covers(t.path) || t.changesName && (l.Path == path.Dir(t.path) || links.IsWithin(l.Path, t.path))
}

// Locks are those of one gateway. They outlast a [Gateway], since that may move to another process.
//
// A save enters before it looks at the locks, and a new lock is granted only once all saves that had entered have left.
// So each save either sees a lock, or is over before its holder knows of it.
type Locks struct {
	mu      sync.Mutex
	byToken map[string]lock
	saving  map[chan struct{}]bool // each is closed when its save leaves
	mirror  io.Writer              // or nil
}

// NewLocks starts with the result of [Locks.Bytes]. It writes each change to mirror, unless that is nil.
func NewLocks(earlier []byte, mirror io.Writer) *Locks {
	ls := &Locks{byToken: map[string]lock{}, saving: map[chan struct{}]bool{}}
	_, _ = ls.Write(earlier) // It never fails.
	ls.mirror = mirror
	return ls
}

// Write takes what other Locks have written to their mirror.
func (ls *Locks) Write(lines []byte) (int, error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for line := range bytes.Lines(lines) {
		var l lock
		if json.Unmarshal(line, &l) == nil {
			ls.set(l)
		}
	}
	return len(lines), nil
}

// Bytes lists all of them.
func (ls *Locks) Bytes() []byte {
	var lines bytes.Buffer
	for _, l := range ls.all() {
		json.NewEncoder(&lines).Encode(l)
	}
	return lines.Bytes()
}

// set ends a lock that has no path. The caller holds mu.
func (ls *Locks) set(l lock) {
	if ls.byToken[l.Token] = l; l.Path == "" {
		delete(ls.byToken, l.Token)
	}
	if ls.mirror != nil {
		json.NewEncoder(ls.mirror).Encode(l) // It fails only if the gateway's own process has gone.
	}
}

// expire is called with mu held.
func (ls *Locks) expire() {
	now := time.Now()
	for token, l := range ls.byToken {
		if l.hasExpired(now) {
			ls.set(lock{Token: token})
		}
	}
}

func (ls *Locks) all() []lock {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.expire()
	return slices.Collect(maps.Values(ls.byToken))
}

// enter begins a save, and returns the locks that it must heed.
func (ls *Locks) enter() (held []lock, leave func()) {
	left := make(chan struct{})
	ls.mu.Lock()
	ls.saving[left] = true
	ls.mu.Unlock()
	return ls.all(), func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		delete(ls.saving, left)
		close(left)
	}
}

// take returns once no save is under way that may not have seen l. The caller ends l after an error.
func (ls *Locks) take(ctx context.Context, l lock) error {
	earlier, err := ls.add(l)
	for _, left := range earlier {
		select {
		case <-left:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func (ls *Locks) add(l lock) (saves []chan struct{}, err error) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.expire()
	for _, other := range ls.byToken {
		if other.covers(l.Path) || l.covers(other.Path) {
			return nil, errLocked
		}
	}
	if len(ls.byToken) >= maxLocks {
		return nil, refusal{http.StatusInsufficientStorage, "this gateway holds too many locks"}
	}
	ls.set(l)
	return slices.Collect(maps.Keys(ls.saving)), nil
}

// renew fails if the lock has ended.
func (ls *Locks) renew(token string, expires time.Time) (_ lock, isHeld bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.expire()
	l, isHeld := ls.byToken[token]
	if isHeld {
		l.Expires = expires
		ls.set(l)
	}
	return l, isHeld
}

func (ls *Locks) end(token string) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.set(lock{Token: token})
}
