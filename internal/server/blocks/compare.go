package blocks

import (
	"context"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// A round of repair first compares the sums of its ranges of names with their other owners, and then asks only about
// the blocks where those differ. So its cost follows what is amiss, and not what is stored. Sums never let a copy be
// dropped, and the periodic review does without them. journal/repair-by-sums.md has the reasons.

// A finding is what the comparison has shown of one range.
type finding uint8

const (
	unknown      finding = iota // each block must be asked about
	agreed                      // it is empty here, or this node owns it and all other owners hold the same blocks
	agreedExcept                // the same, but for owners that do not answer and are not yet taken for dead
)

// findings has one for each range.
type findings []finding

// compare looks again at the ranges that are unknown, and reports whether any still is. It strikes out the owners that it could not ask.
func (s *Store) compare(v *membership, strikeOut func(format.NodeID), found findings) (anyUnknown bool) {
	questions := map[*format.Node]blockrpc.Sums{}
	for r := range pack.Range(pack.Ranges) {
		if found[r] != unknown {
			continue
		}
		sum := s.disk.Sum(r)
		if sum == 0 {
			found[r] = agreed
			continue
		}
		owners := v.placement.Copyset(r.Name())
		if !slices.ContainsFunc(owners, s.isSelf) || slices.ContainsFunc(owners, s.dead) {
			continue
		}
		found[r] = agreed
		for _, n := range owners {
			if !s.isSelf(n) {
				questions[n] = append(questions[n], blockrpc.Sum{Range: uint32(r), Sum: uint64(sum)})
			}
		}
	}
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
	)
	for n, sums := range questions {
		asking.Go(func() {
			same := s.sameAt(v, n, sums)
			isDown := len(same) < len(sums) && s.pool.Down(n)
			mu.Lock()
			defer mu.Unlock()
			if isDown {
				strikeOut(n.ID)
			}
			for i, sum := range sums {
				switch f := &found[sum.Range]; {
				case *f == unknown || i < len(same) && same[i]:
				case isDown:
					*f = agreedExcept
				default:
					*f = unknown
				}
			}
		})
	}
	asking.Wait()
	return slices.Contains(found, unknown)
}

// sameAt asks a node which of the sums it has too. The result is short if it has not answered for all.
func (s *Store) sameAt(v *membership, n *format.Node, sums blockrpc.Sums) (same []bool) {
	for batch := range slices.Chunk(sums, blockrpc.MaxBatch) {
		var answer blockrpc.Presence
		if s.pool.Down(n) || s.pool.Call(context.Background(), n, blockrpc.KindSameSums, len(batch)*blockrpc.SumSize, &batch, &answer) != nil {
			break
		}
		if answer.Members != v.digest || len(answer.Held) != len(batch) {
			break
		}
		same = append(same, answer.Held...)
	}
	return same
}

// sameSums says which of the sums are those of the blocks that are durably on this node's disk.
func (s *Store) sameSums(sums blockrpc.Sums) *blockrpc.Presence {
	answer := &blockrpc.Presence{Members: s.members.Load().digest, Held: make([]bool, len(sums))}
	for i, sum := range sums {
		answer.Held[i] = sum.Range < pack.Ranges && s.disk.Sum(pack.Range(sum.Range)) == pack.Sum(sum.Sum)
	}
	if !s.disk.ClaimsAll() {
		clear(answer.Held)
	}
	return answer
}
