package node

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/supply"
)

// serveSupply gives another node, or a backup, what it asks for of the history.
func (n *Node) serveSupply(conn *wire.Conn) {
	r := n.replica.Load()
	inUse := func(w io.Writer, request *catchup.Request) error {
		if request.AsksForLack() && !r.Status().Ready { // it may lack everything
			return errBehind
		}
		defer context.AfterFunc(r.open, func() { conn.Close() })()
		return r.withLedger(func(l *ledger.Ledger) error { return l.Giver.Give(w, request) })
	}
	if err := supply.Serve(n.open, conn, append([]catchup.GiveFunc{inUse}, n.shelf.givers()...)); err != nil {
		n.config.Logger.Debug("a request for history has failed", "error", err)
	}
}

// others returns the other nodes that have not been removed.
func (n *Node) others() []format.Node {
	return slices.DeleteFunc(slices.Clone(*n.members.Load()), func(m format.Node) bool {
		return m.ID == n.self || m.State == format.NodeRemoved
	})
}

// peerSources returns the other nodes in a random order, so that they share the work.
func (n *Node) peerSources(ctx context.Context) (sources []catchup.Source) {
	others := n.others()
	for _, i := range rand.Perm(len(others)) {
		sources = append(sources, n.supply.Source(ctx, others[i]))
	}
	return sources
}

func (n *Node) shelfSources() (sources []catchup.Source) {
	for _, give := range n.shelf.givers() {
		sources = append(sources, catchup.Local(give))
	}
	return sources
}

// fetch returns one that ends with ctx, or rather than leave less than some bytes free on the disk.
func (n *Node) fetch(ctx context.Context, reserve uint64, sources ...[]catchup.Source) catchup.Fetch {
	return catchup.Fetch{Sources: slices.Concat(sources...), SpareAmendments: n.config.SpareAmendments, Pace: func() error {
		if total, free := n.disk(); total > 0 && free < reserve {
			return syscall.ENOSPC
		}
		return ctx.Err()
	}}
}
