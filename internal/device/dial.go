package device

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A partition may hide many nodes, and each would take a timeout to give up. So after
// a failure a device does not wait for a silent node before it also dials the next.
// It dials up to maxDials within the time that one may take.
const maxDials = 6

// A candidate is a node to dial, so many turns ahead in the device's order.
type candidate struct {
	format.Node
	ahead int
}

// candidates returns the nodes to dial, in order. The first to answer wins, which may pass over an
// honest node. So a device that has been lied to or denied, or keeps failing, gives each its turn.
func (se *session) candidates(nodes []format.Node) []candidate {
	mayPassOver := se.failures > 0 && se.failures < len(nodes) && se.liars+se.refusals == 0
	if !mayPassOver {
		return []candidate{{Node: se.nodeAt(nodes, se.node)}}
	}
	return se.candidatesAfter(nodes, se.node+len(nodes)-1)
}

// candidatesAfter returns those that follow the turn of a node that has failed, with other zones first.
func (se *session) candidatesAfter(nodes []format.Node, turn int) []candidate {
	failed := se.nodeAt(nodes, turn)
	var elsewhere, sameZone []candidate
	for ahead := range min(maxDials, len(nodes)-1) {
		c := candidate{se.nodeAt(nodes, turn+1+ahead), ahead}
		if c.SharesZone(&failed) {
			sameZone = append(sameZone, c)
		} else {
			elsewhere = append(elsewhere, c)
		}
	}
	return append(elsewhere, sameZone...)
}

type dialResult struct {
	candidate
	conn *wire.Conn
	err  error
}

// dialFirst dials the candidates at intervals, and returns the first connection. It fails
// as soon as all that it has dialled have failed. Each may take up to limit.
func (se *session) dialFirst(candidates []candidate, limit time.Duration) dialResult {
	ctx, cancel := context.WithCancel(se.ctx)
	defer cancel()
	results := make(chan dialResult, len(candidates))
	next := time.NewTimer(0)
	defer next.Stop()
	for pending := 0; ; {
		select {
		case <-next.C:
			c := candidates[0]
			se.running.Go(func() {
				conn, err := se.dialNodeWithin(ctx, limit, c.Node, wire.Session)
				results <- dialResult{c, conn, err}
			})
			pending++
			candidates = candidates[1:]
			if len(candidates) > 0 {
				next.Reset(limit / maxDials)
			}
		case result := <-results:
			pending--
			if result.err == nil || pending == 0 {
				se.running.Go(func() { closeLosers(results, pending) })
				return result
			}
		}
	}
}

func closeLosers(results <-chan dialResult, count int) {
	for range count {
		if result := <-results; result.err == nil {
			result.conn.Close()
		}
	}
}
