package blocks

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// Repair offers blocks before it sends them. So a node that lacks many takes each from only one of its
// peers, and from all of those together no more than its clients leave room for. See journal/filling-a-disk.md.
const (
	// offerPatience is how long an offer waits for its turn, and then how long its blocks are taken from nobody else.
	offerPatience = 2 * time.Second
	// offerAgainAfter is the pause before a sender looks again at the blocks that were not accepted.
	offerAgainAfter = 10 * time.Millisecond
)

// expected are the blocks whose offers this node has accepted, until they are on its disk.
type expected struct {
	turn  *semaphore.Weighted
	pacer *blockrpc.Pacer

	mu     sync.Mutex
	blocks map[format.Hash]expectation
	cost   int64 // of them all
}

type expectation struct {
	until time.Time
	cost  int64
}

func newExpected(pressure func() blockrpc.Pressure) *expected {
	return &expected{turn: semaphore.NewWeighted(1), pacer: blockrpc.NewPacer(blockrpc.SharedRate, pressure), blocks: map[format.Hash]expectation{}}
}

// answerOffer says which blocks the caller is not to send for now: they are here or on their way, or this node is busy.
func (s *Store) answerOffer(offers blockrpc.Offers) *blockrpc.Presence {
	e := s.expected
	declined := slices.Repeat([]bool{true}, len(offers))
	ctx, cancel := context.WithTimeout(s.ctx, offerPatience)
	defer cancel()
	if e.turn.Acquire(ctx, 1) != nil {
		return &blockrpc.Presence{Held: declined}
	}
	defer e.turn.Release(1)
	for !e.hasRoom() {
		if !s.sleep(offerAgainAfter) {
			return &blockrpc.Presence{Held: declined}
		}
	}
	cost := 0
	for i, o := range offers {
		// In this order, since a block is expected until after it is on the disk.
		if declined[i] = e.has(o.Hash) || s.disk.Claim(o.Hash, time.Time{}); !declined[i] {
			cost += int(o.Size) + readCost
		}
	}
	e.pacer.Wait(s.ctx, cost)
	e.add(offers, declined)
	return &blockrpc.Presence{Held: declined}
}

// hasRoom bounds what queues for the disk, since uploads wait behind it.
func (e *expected) hasRoom() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.cost < pendingBytes/2 {
		return true
	}
	now := time.Now()
	maps.DeleteFunc(e.blocks, func(_ format.Hash, x expectation) bool {
		if now.Before(x.until) {
			return false
		}
		e.cost -= x.cost
		return true
	})
	return e.cost < pendingBytes/2
}

func (e *expected) has(h format.Hash) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	x, ok := e.blocks[h]
	return ok && time.Now().Before(x.until)
}

func (e *expected) add(offers blockrpc.Offers, declined []bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	until := time.Now().Add(offerPatience)
	for i, o := range offers {
		if !declined[i] {
			x := expectation{until, int64(o.Size) + readCost}
			e.cost += x.cost - e.blocks[o.Hash].cost
			e.blocks[o.Hash] = x
		}
	}
}

// end is for blocks that have come, whether or not the disk has taken them.
func (e *expected) end(blocks []pack.Block) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i := 0; i < len(blocks) && len(e.blocks) > 0; i++ {
		e.cost -= e.blocks[blocks[i].Hash].cost
		delete(e.blocks, blocks[i].Hash)
	}
}

// offerTo splits blocks into those to send now and the others. One that the node has already is sent for it to compare, and is not offered.
func (s *Store) offerTo(n *format.Node, batch []*repairBlock) (accepted, declined []*repairBlock, err error) {
	var offered []*repairBlock
	var offers blockrpc.Offers
	for _, b := range batch {
		if b.claimed {
			accepted = append(accepted, b)
			continue
		}
		offered = append(offered, b)
		offers = append(offers, blockrpc.Offer{Hash: b.Hash, Size: uint32(b.Size)})
	}
	if len(offers) == 0 {
		return accepted, nil, nil
	}
	answer, err := s.pool.CallOffer(n, offers)
	if err != nil {
		return nil, nil, err
	}
	for i, b := range offered {
		if answer.Held[i] {
			declined = append(declined, b)
		} else {
			accepted = append(accepted, b)
		}
	}
	return accepted, declined, nil
}
