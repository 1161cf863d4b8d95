package node

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

const (
	// A ledger that still wants something asks again after a pause that doubles from one of these to the other.
	firstBackfillPause = 250 * time.Millisecond
	maxBackfillPause   = time.Minute
	// Old history leaves a twentieth of the disk, and at most this, to the work of the present.
	maxBackfillReserve = 8 << 30
)

// backfill fetches what a ledger wants, and deletes the damaged ledgers that it then makes needless.
func (r *replica) backfill(ctx context.Context, l *ledger.Ledger) {
	n := r.node
	for pause := firstBackfillPause; l.Store.Wants() || len(n.shelf.names(ownDamaged)) > 0; pause = min(2*pause, maxBackfillPause) {
		began := time.Now()
		if l.Store.Wants() {
			r.backfillOnce(ctx, l)
		}
		if !l.Store.Wants() || l.Store.Sought() {
			r.retireDamaged(l)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(pause, min(time.Since(began), 10*maxBackfillPause))): // a state that fails may have been much work
		}
	}
}

func (r *replica) backfillOnce(ctx context.Context, l *ledger.Ledger) {
	n := r.node
	total, _ := n.disk()
	from := n.fetch(ctx, max(min(total/20, maxBackfillReserve), n.config.backfillReserve), n.shelfSources(), n.peerSources(ctx))
	from.Freshen = r.markers.catchUp
	lackedAny := !l.History.Lack().IsZero()
	err := l.Taker.Backfill(from, func() { r.retireDamaged(l) })
	r.lacksRoom.Store(errors.Is(err, syscall.ENOSPC))
	switch lack := l.History.Lack(); {
	case ctx.Err() != nil:
	case err != nil:
		n.config.Logger.Warn("cannot fetch the rest of the history for now", "error", err)
	case !lack.IsZero():
		n.config.Logger.Warn("no node has given a part of the history", "lacking", lack.String(), "all_answered", l.Store.Sought())
	case lackedAny:
		n.config.Logger.Info("fetched all of the history")
	}
}

// hasRoomForSpares leaves more room than uploads do, so that spares alone stop no save.
func (n *Node) hasRoomForSpares() bool {
	total, free := n.disk()
	return free >= min(total/5, maxBackfillReserve)
}

// retireDamaged deletes each of the node's damaged ledgers once l has all that it could give. One that
// l does not go on from is kept, but the node will no longer go on from it.
func (r *replica) retireDamaged(l *ledger.Ledger) {
	n := r.node
	if !r.Status().Ready || n.damaged.Load() || l.History.Lack().NeedsOthers() {
		return
	}
	for _, name := range n.shelf.names(ownDamaged) {
		t, err := n.shelf.target(name)
		switch isSuperseded := err == nil && l.History.Contains(t.Head); {
		case l.Store.Err() != nil:
			return
		case !isSuperseded:
			name, err = n.shelf.put(name, unused)
			n.config.Logger.Warn("a damaged ledger may have saves that the present one lacks, so it is kept", "folder", name)
		case l.History.Saved() >= t.Head.Size:
			err = n.shelf.remove(name)
		}
		if err != nil {
			n.config.Logger.Warn("cannot put a damaged ledger away", "error", err)
		}
	}
}

// HistoryStats say what a node lacks of the history that is retained.
type HistoryStats struct {
	Lack store.Lack
	// Pruned is the size up to which the ledger has been rid of cold and expired history since it was opened.
	Pruned uint64
	// Lost says that every other node has been asked for that in vain.
	Lost bool
	// Needed says that the node is leaving, and those that stay may still want history that it has.
	Needed bool
}

// Fetching reports whether the node lacks history that it may yet get from others.
func (s HistoryStats) Fetching() bool { return s.Lack.NeedsOthers() && !s.Lost }

func (s HistoryStats) trouble() string {
	switch {
	case s.Lack.IsZero():
		return ""
	case s.Fetching():
		return fmt.Sprintf("it serves, but has yet to fetch old history (%v), so replace no other disk for now", s.Lack)
	case s.Lost:
		return fmt.Sprintf("no node has a part of the history (%v); see \"Lost history\" in docs/history.md", s.Lack)
	}
	return fmt.Sprintf("it is replaying old history, and other nodes show that meanwhile (%v)", s.Lack)
}

func (r *replica) historyStats(l *ledger.Ledger) HistoryStats {
	n := r.node
	return HistoryStats{Lack: l.History.Lack(), Pruned: l.Pruner.PrunedTo(), Lost: l.Store.Sought(), Needed: n.isLeaving() && !n.historyHandedOver.Load()}
}

func (n *Node) isLeaving() bool {
	members := *n.members.Load()
	return int(n.self) < len(members) && members[n.self].State == format.NodeDraining
}

const handOverEvery = 250 * time.Millisecond

// watchHandOver keeps a node that is leaving from being called drained while those that stay are fetching history.
func (n *Node) watchHandOver(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(handOverEvery):
		}
		n.historyHandedOver.Store(n.isLeaving() && n.othersHaveHistory(ctx))
	}
}

// othersHaveHistory reports whether some active node is ready, and none that is lacks what this one could give.
func (n *Node) othersHaveHistory(ctx context.Context) bool {
	own := n.replica.Load().current.Load().ledger.History.Lack()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lacks := make(chan *store.Lack, format.MaxNodes)
	asked := 0
	for _, other := range n.others() {
		if other.State != format.NodeActive {
			continue
		}
		asked++
		go func() {
			if lack, err := n.supply.Source(ctx, other).Lack(); err == nil {
				lacks <- &lack
			} else {
				lacks <- nil
			}
		}()
	}
	anyHas := false
	for range asked {
		lack := <-lacks
		if lack != nil && !own.Covers(*lack) {
			return false
		}
		anyHas = anyHas || lack != nil
	}
	return anyHas
}
