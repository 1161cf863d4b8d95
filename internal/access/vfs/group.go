//go:build linux

package vfs

import (
	"context"
	"errors"
	"slices"
	"sync"

	"forkguard.dev/forkguard/client"
)

const (
	maxFlying = 3  // updates under way
	maxGroup  = 64 // files in one of them
	// groupedSize is the largest file that joins. All of them travel with the update.
	groupedSize = 16 << 10
)

// A group lets new small files that are saved at the same time share an update,
// and so its signature, its record in the journal and its proof. Each call still
// waits for its own outcome. None can depend on another that has not returned,
// so any order is right.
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
	changes   []client.Change
	done      chan struct{}
	id, epoch uint64
	err       error
}

// create saves changes of which the last makes an entry, and returns the entry's ID.
func (g *group) create(ctx context.Context, changes []client.Change) (id, epoch uint64, err error) {
	if m := g.join(changes); m == nil {
		defer func() { <-g.flying }()
	} else {
		select {
		case <-m.done:
		case <-ctx.Done():
			g.leave(m)
			return 0, 0, ctx.Err()
		}
		if m.err == nil || errors.Is(m.err, client.ErrMayApply) {
			return m.id, m.epoch, m.err
		}
		// Nothing was saved, and the fault may be another member's.
	}
	saved, err := applyAll(ctx, g.client, changes...)
	return saved.Version(len(changes) - 1), saved.Epoch, err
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

// run sends those who wait, whenever there is room, until there are none.
func (g *group) run() {
	for more := true; more; {
		g.flying <- struct{}{}
		g.mu.Lock()
		members := slices.Clone(g.waiting[:min(len(g.waiting), maxGroup)])
		g.waiting = slices.Delete(g.waiting, 0, len(members))
		more = len(g.waiting) > 0
		g.running = more
		g.mu.Unlock()
		go g.send(members)
	}
}

func (g *group) send(members []*member) {
	var changes []client.Change
	last := make([]int, len(members))
	for i, m := range members {
		changes = append(changes, m.changes...)
		last[i] = len(changes) - 1
	}
	saved, err := g.client.ApplyPatiently(g.life, changes...) // which refuses if all have left
	<-g.flying
	for i, m := range members {
		m.id, m.epoch, m.err = saved.Version(last[i]), saved.Epoch, err
		close(m.done)
	}
}
