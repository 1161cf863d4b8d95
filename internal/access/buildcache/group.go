package buildcache

import (
	"context"
	"errors"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	// An entry waits for others to share its update until they are a groupShare-th
	// of those on their way, and at most for groupWait. So a lone one does not wait.
	groupShare = 1
	groupWait  = time.Millisecond
	// maxGroup small entries about fill what one update can carry.
	maxGroup = 256
)

// groups saves the entries that are stored at once in few updates. Each costs the
// device and the nodes many times what one more change in it does.
type groups struct {
	apply func(context.Context, ...client.Change) (client.Saved, error)

	mu        sync.Mutex
	gathering *group // or nil
	onTheWay  int    // entries
}

// A group is the changes of one update.
type group struct {
	changes []client.Change
	timer   *time.Timer

	// Its context ends once all of its callers' have.
	ctx     context.Context
	cancel  context.CancelFunc
	callers int // guarded by groups.mu

	done chan struct{}
	err  error
}

// save makes a change, with the outcome that it would have had alone.
func (gs *groups) save(ctx context.Context, change client.Change) error {
	g := gs.join(ctx, change)
	select {
	case <-g.done:
	case <-ctx.Done():
		if !gs.leave(g) {
			return errors.Join(client.ErrNoAnswer, client.ErrMayApply, ctx.Err())
		}
		<-g.done
	}
	if len(g.changes) == 1 || g.err == nil || concernsAll(g.err) {
		return g.err
	}
	_, err := gs.apply(ctx, change) // Nothing was saved, and another entry may be at fault.
	return err
}

func concernsAll(err error) bool {
	return errors.Is(err, client.ErrMayApply) || errors.Is(err, client.ErrNoAnswer) || errors.Is(err, client.ErrTampering)
}

func (gs *groups) join(ctx context.Context, change client.Change) *group {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if gs.gathering == nil {
		gs.gathering = &group{done: make(chan struct{})}
		gs.gathering.ctx, gs.gathering.cancel = context.WithCancel(context.WithoutCancel(ctx))
	}
	g := gs.gathering
	g.changes = append(g.changes, change)
	g.callers++
	if gs.sendIfDue(); gs.gathering == g && g.timer == nil {
		g.timer = time.AfterFunc(groupWait, func() {
			gs.mu.Lock()
			defer gs.mu.Unlock()
			gs.send(g)
		})
	}
	return g
}

// leave reports whether the caller was the group's last, and has ended it.
func (gs *groups) leave(g *group) bool {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	gs.send(g) // so that nobody joins one that has ended
	if g.callers--; g.callers > 0 {
		return false
	}
	g.cancel()
	return true
}

// sendIfDue and send are called with gs.mu held.
func (gs *groups) sendIfDue() {
	if g := gs.gathering; g != nil && len(g.changes) >= min(gs.onTheWay/groupShare, maxGroup) {
		gs.send(g)
	}
}

func (gs *groups) send(g *group) {
	if gs.gathering != g {
		return
	}
	if g.timer != nil {
		g.timer.Stop()
	}
	gs.gathering = nil
	gs.onTheWay += len(g.changes)
	go func() {
		_, g.err = gs.apply(g.ctx, g.changes...)
		g.cancel()
		close(g.done)
		gs.mu.Lock()
		defer gs.mu.Unlock()
		gs.onTheWay -= len(g.changes)
		gs.sendIfDue()
	}()
}
