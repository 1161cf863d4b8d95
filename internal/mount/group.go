//go:build linux

package mount

import (
	"context"
	"errors"
	"slices"
	"sync"

	"forkguard.dev/forkguard/client"
)

const (
	maxFlying = 3  // updates under way
	maxGroup  = 64 // calls in one of them
)

// A group lets calls that overlap share an update, and so its signature, its
// record in the journal and its proof. Each still waits for its own outcome. No
// call can depend on another that has not returned, so any order is right.
type group struct {
	client *client.Client
	life   context.Context
	flying chan struct{}

	mu      sync.Mutex
	waiting []*member // at most one for each of the kernel's requests
	running bool
}

// A member is a call that waits in a group.
type member struct {
	changes []client.Change
	done    chan struct{}
	saved   receipt
	err     error
}

// apply saves changes, all or none.
func (g *group) apply(ctx context.Context, changes []client.Change) (receipt, error) {
	if m := g.join(changes); m == nil {
		defer func() { <-g.flying }()
	} else {
		select {
		case <-m.done:
		case <-ctx.Done():
			g.leave(m)
			return receipt{}, ctx.Err()
		}
		if m.err == nil || errors.Is(m.err, client.ErrMayApply) {
			return m.saved, m.err
		}
		// Nothing was saved, and the fault may be another member's.
	}
	saved, err := applyAll(ctx, g.client, changes...)
	return receipt{saved.Epoch, saved.Version(0)}, err
}

// join returns nil if there is no need to wait, and the caller has a place in flying.
func (g *group) join(changes []client.Change) *member {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.running {
		select {
		case g.flying <- struct{}{}:
			return nil
		default:
			g.running = true
			go g.run()
		}
	}
	m := &member{changes: changes, done: make(chan struct{})}
	g.waiting = append(g.waiting, m)
	return m
}

func (g *group) leave(m *member) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting = slices.DeleteFunc(g.waiting, func(other *member) bool { return other == m })
}

// run sends the members. It gives each update its place before it takes more,
// and never sends one again, so a call that was interrupted cannot be saved on
// top of a later one.
func (g *group) run() {
	for more := true; more; {
		g.flying <- struct{}{}
		g.mu.Lock()
		members := slices.Clone(g.waiting[:min(len(g.waiting), maxGroup)])
		g.waiting = slices.Delete(g.waiting, 0, len(members))
		g.mu.Unlock()

		var changes []client.Change
		for _, m := range members {
			changes = append(changes, m.changes...)
		}
		pending, err := g.client.Submit(g.life, changes...) // which refuses none at all
		go g.settle(members, pending, err)

		g.mu.Lock()
		more = len(g.waiting) > 0
		g.running = more
		g.mu.Unlock()
	}
}

func (g *group) settle(members []*member, pending *client.Pending, err error) {
	var saved client.Saved
	if err == nil {
		saved, err = pending.Wait(g.life)
	}
	first := 0
	for _, m := range members {
		m.saved, m.err = receipt{saved.Epoch, saved.Version(first)}, err
		first += len(m.changes)
		close(m.done)
	}
	<-g.flying
}
