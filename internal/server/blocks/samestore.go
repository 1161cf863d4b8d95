package blocks

import (
	"context"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// Owners drop their copies of a block once one of them has uploaded it. If that one was given another
// endpoint, bucket or prefix, the block would go with it. So a node uses its object store only if it is that of most nodes.
// Before its first use of a place, a node with another endpoint counts against it until a probe shows that they share a store.

// compareEvery is how many pings pass between comparisons.
const compareEvery = 4

var (
	errOtherStore = fmt.Errorf("%w: this node's endpoint, bucket or prefix is not that of most nodes", blockrpc.ErrBackend)
	errUnproven   = fmt.Errorf("%w: most nodes have another endpoint, and cannot yet tell whether this one leads to the same store", blockrpc.ErrBackend)
	errUncompared = fmt.Errorf("%w: no other node has said yet which store it uses", blockrpc.ErrBackend)
)

// A storeComparison is what the other nodes have last said of their object stores.
type storeComparison struct {
	mu          sync.Mutex
	view        atomic.Pointer[membership] // whose nodes were asked
	outvoted    atomic.Bool
	unproven    atomic.Bool                // it would be outvoted, if each other endpoint that no probe has reached were another store
	answered    atomic.Bool                // by any node, since the start
	probed      sync.Map                   // from a format.NodeID to its probeResult
	hasSameName sync.Map                   // from a format.NodeID to its last answer
	shared      atomic.Pointer[membership] // the last in which another active node had S3
}

func (c *storeComparison) sharesStore(id format.NodeID) bool {
	isSame, _ := c.hasSameName.Load(id)
	probed, isProbed := c.probed.Load(id)
	return isSame == true && (!isProbed || probed.(probeResult).isSeen)
}

// A probeResult holds until that node restarts.
type probeResult struct {
	generation uint64
	isSeen     bool
}

// storeName is zero without S3. It leaves out the endpoint, since one store may have several: see probe.
func (s *Store) storeName() format.Hash {
	if s.S3 == nil {
		return format.Hash{}
	}
	someKey := path.Join(s.S3.Prefix, "folder") // made like the bucket's keys, which keep a leading slash
	return format.BlockHash([]byte(s.S3.Bucket + "\x00" + someKey))
}

// endpointName is zero without S3.
func (s *Store) endpointName() format.Hash {
	if s.S3 == nil {
		return format.Hash{}
	}
	return format.BlockHash([]byte(s.S3.Endpoint))
}

// anotherHasS3 reports whether any node that answers has an object store.
func (s *Store) anotherHasS3(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 4*s.timing.ping)
	defer cancel()
	var found atomic.Bool
	var asking sync.WaitGroup
	for _, n := range s.members.Load().others {
		if s.pool.Down(&n) {
			continue
		}
		asking.Go(func() {
			var name format.Hash
			err := s.pool.Call(ctx, &n, blockrpc.KindStore, 0, nil, &name)
			if err == nil && name != (format.Hash{}) {
				found.Store(true)
			}
		})
	}
	asking.Wait()
	return found.Load()
}

// checkSameStore waits for other nodes only if they have not been asked since the list of nodes changed.
func (s *Store) checkSameStore() error {
	c := &s.remote.comparison
	isStale := func() bool {
		return c.view.Load() != s.members.Load() || !c.answered.Load() && s.down() < len(s.members.Load().others)
	}
	if isStale() {
		c.mu.Lock()
		if isStale() {
			s.compareStores()
		}
		c.mu.Unlock()
	}
	if c.outvoted.Load() {
		return errOtherStore
	}
	if c.unproven.Load() && !s.remote.places.hasPresent.Load() {
		return errUnproven
	}
	if s.isUncompared() {
		return errUncompared
	}
	return nil
}

// isUncompared reports whether the node has started before all others. A sole voter goes on without them.
func (s *Store) isUncompared() bool {
	return !s.remote.comparison.answered.Load() && len(s.members.Load().others) > 0 && s.CutOff != nil && s.CutOff()
}

func (s *Store) compareStoresAgain() {
	s.remote.comparison.mu.Lock()
	defer s.remote.comparison.mu.Unlock()
	s.compareStores()
}

// compareStores does not count nodes that are silent, have no object store, or run an earlier program. The mutex is held.
func (s *Store) compareStores() {
	ctx, cancel := context.WithTimeout(s.ctx, 4*s.timing.ping)
	defer cancel()
	v, own := s.members.Load(), s.storeName()
	var different, none atomic.Int64
	sameName := make(chan format.Node, len(v.others))
	var sameEndpoint sync.Map // a set of format.NodeID
	var asking sync.WaitGroup
	for _, n := range v.others {
		asking.Go(func() {
			var name format.Hash
			err := s.pool.Call(ctx, &n, blockrpc.KindStore, 0, nil, &name)
			if err == nil && name != (format.Hash{}) && n.State == format.NodeActive {
				s.remote.comparison.shared.Store(v)
			}
			if err == nil {
				s.remote.comparison.hasSameName.Store(n.ID, name == own)
			}
			switch {
			case err != nil:
			case name == format.Hash{}:
				none.Add(1)
			case name == own:
				if s.pool.Call(ctx, &n, blockrpc.KindEndpoint, 0, nil, &name) != nil {
					return // it has fallen silent, and would count against this node until it returns
				}
				sameName <- n
				if name == s.endpointName() {
					sameEndpoint.Store(n.ID, true)
				}
			default:
				different.Add(1)
			}
		})
	}
	asking.Wait()
	close(sameName)
	var alike []format.Node
	for n := range sameName {
		alike = append(alike, n)
	}
	elsewhere := s.probe(alike)
	c := &s.remote.comparison
	unknown := 0
	for _, n := range alike {
		_, isProbed := c.probed.Load(n.ID)
		if _, isSame := sameEndpoint.Load(n.ID); !isProbed && !isSame {
			unknown++
		}
	}
	isAnswered := len(alike) > 0 || different.Load()+none.Load() > 0
	if isAnswered || c.view.Load() != v { // silence alone lifts no verdict
		against, others := int(different.Load())+elsewhere, len(alike)-elsewhere
		c.outvoted.Store(against > others)
		c.unproven.Store(against+unknown > others-unknown)
	}
	c.answered.CompareAndSwap(false, isAnswered)
	c.view.Store(v)
}

// probe returns how many of some nodes do not see an object that this one has written. If either store fails, it asks again next time.
func (s *Store) probe(nodes []format.Node) (elsewhere int) {
	results := &s.remote.comparison.probed
	due := slices.DeleteFunc(slices.Clone(nodes), func(n format.Node) bool {
		result, _ := results.Load(n.ID)
		return result == probeResult{s.generationOf(&n), true}
	})
	if len(due) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(s.ctx, 4*s.timing.ping)
	defer cancel()
	s.remote.WithProbe(ctx, func(name format.Hash) {
		var asking sync.WaitGroup
		for _, n := range due {
			asking.Go(func() {
				var seen blockrpc.Presence
				generation := s.generationOf(&n)
				if s.pool.Call(ctx, &n, blockrpc.KindSeesProbe, 0, &name, &seen) == nil && len(seen.Held) == 1 {
					results.Store(n.ID, probeResult{generation, seen.Held[0]})
				}
			})
		}
		asking.Wait()
	})
	for _, n := range due {
		if result, isKnown := results.Load(n.ID); isKnown && !result.(probeResult).isSeen {
			elsewhere++
		}
	}
	return elsewhere
}

// seesProbe gives an empty answer if the store gives none in time, so that the caller does not take this node for down.
func (s *Store) seesProbe(request []byte) (*blockrpc.Presence, error) {
	var name format.Hash
	answer := new(blockrpc.Presence)
	if err := codec.Decode(request, &name); err != nil || s.remote == nil {
		return answer, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, 2*s.timing.ping)
	defer cancel()
	if isSeen, err := s.remote.HasProbe(ctx, name); err == nil {
		answer.Held = []bool{isSeen}
	}
	return answer, nil
}

// lastWithS3 reports whether this node is leaving, and has asked in vain for an active one with S3.
func (s *Store) lastWithS3() bool {
	v := s.members.Load()
	return v.leaving && s.remote != nil && s.remote.comparison.view.Load() == v && s.remote.comparison.shared.Load() != v
}
