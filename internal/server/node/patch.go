package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// patchService gives a node the records that it cannot read in its own ledger. It sends
// a ledger.Gap, and gets a stream.
const patchService wire.Service = "forkguard1/patch"

const (
	patchDialTimeout = 5 * time.Second
	// This is less than the patience of those who wait for the snapshot, so that another node can be tried.
	patchStallTimeout = 15 * time.Second
)

// sendPatched writes a snapshot of a damaged ledger, with the other nodes' help.
func (r *replica) sendPatched(w io.Writer, l *ledger.Ledger) error {
	if r.unpatchable.Load() { // it would only read all up to the damage again
		return ledger.ErrNoPatch
	}
	err := l.PatchedSnapshot(w, r.fillGap)
	if errors.Is(err, ledger.ErrNoPatch) {
		r.unpatchable.Store(true)
	}
	return err
}

func (r *replica) fillGap(gap *ledger.Gap, read func(io.Reader) error) error {
	failures := errors.New("no node has the records that this ledger has lost")
	for _, other := range r.node.others() {
		err := r.askForPatch(other, gap, read)
		if err == nil {
			return nil
		}
		failures = fmt.Errorf("%w; node %d: %v", failures, other.ID, err)
	}
	return failures
}

func (r *replica) askForPatch(from format.Node, gap *ledger.Gap, read func(io.Reader) error) error {
	dialing, cancel := context.WithTimeout(r.open, patchDialTimeout)
	defer cancel()
	conn, err := r.node.endpoint.Dial(dialing, from.Addr, from.Key, patchService)
	if err != nil {
		return err
	}
	stream := wire.NewStream(conn, patchStallTimeout)
	defer stream.Close()
	defer context.AfterFunc(r.open, stream.Close)()
	if err := conn.Send(0, gap); err != nil {
		return err
	}
	return read(stream)
}

func (n *Node) sendPatch(conn *wire.Conn) {
	r := n.replica.Load()
	stream := wire.NewStream(conn, patchStallTimeout)
	defer stream.Close()
	defer context.AfterFunc(r.open, stream.Close)()
	var gap ledger.Gap
	_, body, err := conn.Recv()
	if err != nil || codec.Decode(body, &gap) != nil {
		return
	}
	if err := r.fill(stream, &gap); err != nil {
		n.config.Logger.Warn("cannot make up for the damage in another node's ledger", "error", err)
	}
}

func (r *replica) fill(w io.Writer, gap *ledger.Gap) error {
	if r.isStranded() {
		return r.withSetAside(func(remains *ledger.Remains) error { return remains.Fill(w, gap) })
	}
	if r.current.Load().ledger.Tip().Size() < gap.Head.Size {
		if err := r.markers.catchUp(); err != nil {
			return err
		}
	}
	if err := r.checkpoint(); err != nil {
		return err
	}
	return r.withLedger(func(l *ledger.Ledger) error { return l.Fill(w, gap) })
}
