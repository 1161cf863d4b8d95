package failover

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A partition may hide many nodes, and each would take a timeout to give up. So after
// a failure a device does not wait for a silent node before it also dials the next.
// It dials up to maxDials within the time that one may take.
const maxDials = 6

// A Rota is the order in which a device tries the nodes. It is not safe for concurrent use.
type Rota struct {
	Turn  int // counts up through the nodes
	order []int
}

// NodeAt returns the node for a turn. Each device goes round the nodes in a random order of its
// own. So a dead node's clients spread evenly, and the nodes of a rack that is cut off,
// each of which takes a timeout, are not tried one after another.
func (r *Rota) NodeAt(nodes []format.Node, turn int) format.Node {
	if len(r.order) != len(nodes) {
		r.order = rand.Perm(len(nodes))
	}
	return nodes[r.order[turn%len(nodes)]]
}

// A Candidate is a node to dial, so many turns ahead in the device's order.
type Candidate struct {
	format.Node
	Ahead int
}

// Candidates returns the nodes to dial, in order, after some sessions in a row have failed, and some of those with a lie or a denial.
// The first to answer wins, which may pass over an honest node. So a device that has been lied to or denied, or keeps failing, gives each its turn.
func (r *Rota) Candidates(nodes []format.Node, failures, lies, denials int) []Candidate {
	mayPassOver := failures > 0 && failures < len(nodes) && lies+denials == 0
	if !mayPassOver {
		return []Candidate{{Node: r.NodeAt(nodes, r.Turn)}}
	}
	return r.candidatesAfter(nodes, r.Turn+len(nodes)-1)
}

// candidatesAfter returns those that follow the turn of a node that has failed, with other zones first.
func (r *Rota) candidatesAfter(nodes []format.Node, turn int) []Candidate {
	failed := r.NodeAt(nodes, turn)
	var elsewhere, sameZone []Candidate
	for ahead := range min(maxDials, len(nodes)-1) {
		c := Candidate{r.NodeAt(nodes, turn+1+ahead), ahead}
		if c.SharesZone(&failed) {
			sameZone = append(sameZone, c)
		} else {
			elsewhere = append(elsewhere, c)
		}
	}
	return append(elsewhere, sameZone...)
}

// Dialled is the outcome of a dial.
type Dialled struct {
	Candidate
	Conn *wire.Conn
	Err  error
}

// DialFirst dials the candidates at intervals, and returns the first connection. It fails
// as soon as all that it has dialled have failed. Each may take up to limit. Its goroutines are added to running.
func DialFirst(ctx context.Context, running *sync.WaitGroup, candidates []Candidate, limit time.Duration, dial func(context.Context, format.Node) (*wire.Conn, error)) *Dialled {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan Dialled, len(candidates))
	next := time.NewTimer(0)
	defer next.Stop()
	for pending := 0; ; {
		select {
		case <-next.C:
			c := candidates[0]
			running.Go(func() {
				conn, err := dial(ctx, c.Node)
				results <- Dialled{c, conn, err}
			})
			pending++
			candidates = candidates[1:]
			if len(candidates) > 0 {
				next.Reset(limit / maxDials)
			}
		case result := <-results:
			pending--
			if result.Err == nil || pending == 0 {
				running.Go(func() { closeLosers(results, pending) })
				return &result
			}
		}
	}
}

func closeLosers(results <-chan Dialled, count int) {
	for range count {
		if result := <-results; result.Err == nil {
			result.Conn.Close()
		}
	}
}
