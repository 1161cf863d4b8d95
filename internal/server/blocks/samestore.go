package blocks

import (
	"context"
	"fmt"
	"path"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// Owners drop their copies of a block once one of them has uploaded it. If that one was given another
// bucket or prefix, the block would go with it. So a node uses its object store only if it is that of most nodes.

// compareEvery is how many pings pass between comparisons.
const compareEvery = 4

var errOtherStore = fmt.Errorf("%w: this node's bucket or prefix is not that of most nodes", blockrpc.ErrBackend)

// A storeComparison is what the other nodes have last said of their object stores.
type storeComparison struct {
	mu       sync.Mutex
	view     atomic.Pointer[membership] // whose nodes were asked
	outvoted atomic.Bool
	shared   atomic.Pointer[membership] // the last in which another active node had S3
}

// storeName is zero without S3. It leaves out the endpoint, since one store may have several.
func (s *Store) storeName() format.Hash {
	if s.S3 == nil {
		return format.Hash{}
	}
	someKey := path.Join(s.S3.Prefix, "folder") // made like the bucket's keys, which keep a leading slash
	return format.BlockHash([]byte(s.S3.Bucket + "\x00" + someKey))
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
	if c.view.Load() != s.members.Load() {
		c.mu.Lock()
		if c.view.Load() != s.members.Load() {
			s.compareStores()
		}
		c.mu.Unlock()
	}
	if c.outvoted.Load() {
		return errOtherStore
	}
	return nil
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
	var same, different, none atomic.Int64
	var asking sync.WaitGroup
	for _, n := range v.others {
		asking.Go(func() {
			var name format.Hash
			err := s.pool.Call(ctx, &n, blockrpc.KindStore, 0, nil, &name)
			if err == nil && name != (format.Hash{}) && n.State == format.NodeActive {
				s.remote.comparison.shared.Store(v)
			}
			switch {
			case err != nil:
			case name == format.Hash{}:
				none.Add(1)
			case name == own:
				same.Add(1)
			default:
				different.Add(1)
			}
		})
	}
	asking.Wait()
	c := &s.remote.comparison
	if same.Load()+different.Load()+none.Load() > 0 || c.view.Load() != v { // silence alone lifts no verdict
		c.outvoted.Store(different.Load() > same.Load())
	}
	c.view.Store(v)
}

// lastWithS3 reports whether this node is leaving, and has asked in vain for an active one with S3.
func (s *Store) lastWithS3() bool {
	v := s.members.Load()
	return v.leaving && s.remote != nil && s.remote.comparison.view.Load() == v && s.remote.comparison.shared.Load() != v
}
