package synced

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// Refusals remembers, from one run to the next, the files that the servers had no room for. Such a file is sent again only
// once its quotas show room. Where they cannot show it, the pauses between its tries double. The zero value will do.
type Refusals struct {
	mu     sync.Mutex
	byPath map[string]refusal

	// These are of one round.
	hasRemoved, isFull bool
	leastRefused       int64 // the size of the smallest file, if isFull
}

type refusal struct {
	err   error
	size  int64
	pause time.Duration // zero after a quota's first refusal
	until time.Time
}

const firstPause, longestPause = 15 * time.Second, 10 * time.Minute

// keepOnly forgets the files that a plan does not send.
func (all *Refusals) keepOnly(steps []plan.Step) {
	kept := map[string]refusal{}
	for _, s := range steps {
		if old, has := all.byPath[s.Path]; has && s.Op == plan.Copy && s.To == plan.Saved {
			kept[s.Path] = old
		}
	}
	all.byPath, all.hasRemoved, all.isFull = kept, false, false
}

// noteSaved ends the pauses after a removal, which may have made room.
func (all *Refusals) noteSaved(s *plan.Step) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.byPath, s.Path)
	if s.Op == plan.Remove && !all.hasRemoved {
		all.hasRemoved = true
		for name, old := range all.byPath {
			old.until = time.Time{}
			all.byPath[name] = old
		}
	}
}

// isFull reports whether the servers' disks have no room. Unlike a transfer, a sync has other things to do then.
func isFull(err error) bool {
	isInDoubt := errors.Is(err, client.ErrMayApply) || errors.Is(err, client.ErrOutcomeUnknown)
	return errors.Is(err, client.ErrNoSpace) && errors.As(err, new(*client.Error)) && !isInDoubt
}

func concernsOneEntry(err error) bool { return transfer.ConcernsOneEntry(err) || isFull(err) }

// ifNoRoom remembers a refusal for want of room, and makes it that of one entry.
func (r *round) ifNoRoom(s *plan.Step, err error) error {
	waits := isFull(err) || err == errServersFull
	if waits {
		err = fmt.Errorf("%s: %w", r.remote(s.Path), errServersFull)
	} else if !errors.Is(err, client.ErrOverQuota) {
		return err
	}
	all := r.Refusals
	all.mu.Lock()
	defer all.mu.Unlock()
	old, isRepeated := all.byPath[s.Path]
	now := refusal{err: err, size: s.Entry.Now[plan.Local].Mark.Size}
	if waits && s.Op == plan.Copy && (!all.isFull || now.size < all.leastRefused) {
		all.isFull, all.leastRefused = true, now.size
	}
	if waits || isRepeated {
		now.pause = min(max(2*old.pause, firstPause), longestPause)
		now.until = time.Now().Add(now.pause)
	}
	all.byPath[s.Path] = now
	return err
}

var errServersFull = errors.New("not saved: no space left on the servers")

// checkRoom repeats a file's refusal, unless it is worth another try.
func (r *round) checkRoom(ctx context.Context, s *plan.Step) error {
	r.Refusals.mu.Lock()
	old, wasRefused := r.Refusals.byPath[s.Path]
	r.Refusals.mu.Unlock()
	isPaused := s.Entry.Now[plan.Local].Mark.Size >= old.size && time.Now().Before(old.until)
	if wasRefused && (isPaused || errors.Is(old.err, client.ErrOverQuota) && !r.fits(ctx, &r.rooms, s)) {
		return old.err
	}
	return r.checkNotTooLarge(s)
}

// checkNotTooLarge refuses a file that is no smaller than one which the servers' disks have had no room for in this round.
func (r *round) checkNotTooLarge(s *plan.Step) error {
	r.Refusals.mu.Lock()
	least, isFull := r.Refusals.leastRefused, r.Refusals.isFull
	r.Refusals.mu.Unlock()
	if isFull && s.Op == plan.Copy && !isModeOnly(s) && s.Entry.Now[plan.Local].Mark.Size >= least {
		return r.ifNoRoom(s, errServersFull)
	}
	return nil
}

// withoutHopeless fails the edits of a refused batch that are known to have no room, which spares halving it down to each.
func (r *round) withoutHopeless(ctx context.Context, batch []edit, refusal error) []edit {
	var now rooms
	return slices.DeleteFunc(batch, func(e edit) bool {
		isHopeless := errors.Is(refusal, client.ErrOverQuota) && len(r.moves.originals[e.agreed[plan.Local].Sum]) == 0 && !r.fits(ctx, &now, e.Step)
		if isHopeless {
			r.fail(e.Step, r.ifNoRoom(e.Step, &client.Error{Op: "write", Path: r.remote(e.Path), Kind: client.ErrOverQuota}))
		}
		return isHopeless
	})
}

// rooms are what is known of the quotas at one time.
type rooms struct {
	quotas sync.Map // of *asking, by saved directory

	mu       sync.Mutex
	reserved map[string]client.Usage // by subject
}

// fits reserves room for a step, unless the quotas show that there is none.
func (r *round) fits(ctx context.Context, known *rooms, s *plan.Step) bool {
	now, saved := s.Entry.Now[plan.Local], s.Entry.Now[plan.Saved]
	if mayNeedLess := r.moves.from[s] != nil || saved.Kind == plan.Dir; mayNeedLess || s.Op != plan.Copy || now.Kind != plan.File {
		return true
	}
	need := client.Usage{Bytes: now.Mark.Size, Files: 1}
	if saved.Kind.IsLeaf() {
		need = client.Usage{Bytes: max(now.Mark.Size-saved.Mark.Size, 0)}
	}
	dir := path.Dir(r.remote(s.Path))
	ask, _ := known.quotas.LoadOrStore(dir, &asking{done: make(chan struct{})})
	return known.reserve(ask.(*asking).answer(ctx, r.client, dir), need)
}

// An asking is the one question about a directory's quotas.
type asking struct {
	hasBegun atomic.Bool
	done     chan struct{}
	quotas   []client.Quota
}

// answer returns no quotas if they cannot be learned.
func (a *asking) answer(ctx context.Context, c *client.Client, dir string) []client.Quota {
	if !a.hasBegun.Swap(true) {
		a.quotas, _ = c.QuotasAt(ctx, dir)
		close(a.done)
	}
	<-a.done
	return a.quotas
}

// reserve reports whether some quotas have room beside what has been reserved before. A user's
// counts only for a new file, since one that is replaced may be another's.
func (all *rooms) reserve(quotas []client.Quota, need client.Usage) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	after := map[string]client.Usage{}
	for _, q := range quotas {
		if q.OfUser() && need.Files == 0 {
			continue
		}
		sum := all.reserved[q.Subject]
		if sum.Bytes, sum.Files = sum.Bytes+need.Bytes, sum.Files+need.Files; !transfer.HasRoom(q, sum) {
			return false
		}
		after[q.Subject] = sum
	}
	if all.reserved == nil {
		all.reserved = map[string]client.Usage{}
	}
	maps.Copy(all.reserved, after)
	return true
}
