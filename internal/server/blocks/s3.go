package blocks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/sys/bufpool"
	"forkguard.dev/forkguard/internal/sys/stall"
)

// S3Config puts the blocks in an object store. It must be the same on all nodes.
type S3Config struct {
	bucket.Config
	CacheBytes int64 // of each node's disk; 0 means 10 GiB
}

// A remote is an object store and this node's cache of it. With one, the
// store's own disk holds only what Keep was given, until that is uploaded.
type remote struct {
	*bucket.Bucket
	cache    *pack.Store
	receipts *pack.Store // the outbox's
	trash    localTrash
	places   *places
	late     lateUploads
	failing  atomic.Bool                   // from when offloading fails until any upload works
	putTime  atomic.Int64                  // what the upload of a small block has lately taken
	recorded atomic.Pointer[bucket.Record] // the last that this node wrote

	unversioned atomic.Bool // when the bucket was last examined

	hasServed  atomic.Bool // see clusterToRecord
	comparison storeComparison
	lookFailed atomic.Pointer[time.Time] // see isMissingThere

	directUploads *semaphore.Weighted // for latecomers
}

// requestsAtOnce is how many blocks one call has under way in the object store.
const requestsAtOnce = 16

func (s *Store) openRemote(b *bucket.Bucket) error {
	places, err := s.loadPlaces()
	if err != nil {
		return err
	}
	cache, err := pack.Open(s.fs, s.fs.PathJoin(s.Dir, "cache"))
	if err != nil {
		return err
	}
	receipts, err := pack.Open(s.fs, s.fs.PathJoin(s.Dir, receiptsFolder))
	if err != nil {
		return errors.Join(err, cache.Close())
	}
	trash, err := pack.Open(s.fs, s.fs.PathJoin(s.Dir, "trash"))
	if err != nil {
		return errors.Join(err, cache.Close(), receipts.Close())
	}
	s.outbox.load(receipts)
	s.remote = &remote{Bucket: b, places: places, cache: cache, receipts: receipts, trash: localTrash{Store: trash}, directUploads: semaphore.NewWeighted(directUploads)}
	s.remote.trash.leaving = func() bool { return s.members.Load().leaving }
	s.every(s.timing.repairGap, func() {
		limit := cmp.Or(s.S3.CacheBytes, 10<<30)
		if _, size := cache.Usage(); s.diskFull() || s.atIndexLimit(cache) {
			limit = min(limit, size/2)
		}
		if err := cache.Trim(limit); err != nil {
			s.Logger.Warn("could not trim the cache of blocks", "error", err)
		}
	})
	s.every(recordEvery*s.timing.repairGap, s.recordAgain)
	s.every(recordEvery*s.timing.repairGap, s.restoreTrash)
	s.every(compareEvery*s.timing.ping, s.compareStoresAgain)
	return nil
}

// cacheOnDisk caches a block on disk, if that works.
func (s *Store) cacheOnDisk(h format.Hash, block []byte) {
	if s.disk.HomeFits(len(block)) && !s.atIndexLimit(s.remote.cache) {
		s.remote.cache.Write([]pack.Block{{Hash: h, Data: block}})
	}
}

// fetch returns a block without asking other nodes. A large one may be part of loan.
func (s *Store) fetch(ctx context.Context, h format.Hash, loan *bufpool.Buffers) ([]byte, error) {
	block, here := s.peek(h, loan)
	if here == nil {
		return block, nil
	}
	if s.remote == nil || s.IsPurged(h) {
		return nil, cmp.Or(s.ctx.Err(), here) // a closed disk must not pass for an empty one
	}
	block, err := s.fetchObject(ctx, h)
	if !errors.Is(err, ErrNotFound) {
		return block, err
	}
	if block, err := s.remote.trash.Get(h); err == nil {
		return block, nil
	}
	if block, err := s.fromFormerPlace(ctx, h); !errors.Is(err, ErrNotFound) {
		return block, err
	}
	return nil, here
}

// fetchObject reads a block from the object store itself.
func (s *Store) fetchObject(ctx context.Context, h format.Hash) ([]byte, error) {
	block, err := s.remote.Get(ctx, h)
	if errors.Is(err, blockrpc.ErrCorrupt) {
		s.Logger.Error("the object store holds a damaged block", "block", h)
		s.counts.damagedObjects.Add(1)
		return nil, ErrNotFound
	}
	if err == nil {
		s.cacheInMemory(h, block)
		s.cacheOnDisk(h, block)
	}
	return block, err
}

func (s *Store) putRemote(ctx context.Context, blocks []pack.Block) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, b := range blocks {
		group.Go(func() error { return s.putObject(ctx, b.Hash, b.Data, 0, time.Now()) })
	}
	return group.Wait()
}

func (s *Store) putObject(ctx context.Context, h format.Hash, block []byte, entry uint64, used time.Time) error {
	if s.IsPurged(h) {
		return nil
	}
	if err := s.recordFirst(ctx); err != nil {
		return err
	}
	began := time.Now()
	if began.Sub(used) <= s.timing.markError+s.timing.repairGap {
		used = began
	} else {
		s.remote.late.add(used, began)
		defer func() { s.remote.late.add(used, time.Now()) }() // one that fails may have been carried out
	}
	if err := s.remote.PutAsOf(ctx, h, block, entry, used); err != nil {
		return err
	}
	if usual := &s.remote.putTime; len(block) <= pack.Small {
		usual.Store((15*usual.Load() + int64(time.Since(began))) / 16)
	}
	s.remote.failing.Store(false)
	stall.Progress(ctx)
	s.cacheOnDisk(h, block)
	return nil
}

// claimRemote says which blocks are in the object store, once it has uploaded
// those that the nodes were found to have copies of. So each use leaves a mark
// there, and the owners need not agree on when a copy was last asked for.
func (s *Store) claimRemote(ctx context.Context, names blockrpc.Names, copies []spread) ([]bool, error) {
	if err := s.recordFirst(ctx); err != nil {
		return nil, err
	}
	held := make([]bool, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for i, name := range names {
		group.Go(func() (err error) {
			held[i], err = s.remote.Claim(ctx, name.Hash)
			if err != nil {
				return err
			}
			stall.Progress(ctx)
			if held[i] || copies[i].nodes == 0 {
				return nil
			}
			err = s.replicate(ctx, name.Hash)
			if held[i] = err == nil; errors.Is(err, ErrNotFound) {
				return nil
			}
			return err
		})
	}
	return held, group.Wait()
}

// sweepRemote sweeps this node's share of the 256 parts of the object store.
func (s *Store) sweepRemote(ctx context.Context, live func(format.Hash) bool, unusedSince time.Time) error {
	if err := s.checkOwner(ctx); err != nil {
		return err
	}
	skew, err := s.examineBucket(ctx)
	if errors.Is(err, bucket.ErrUnversioned) {
		return errors.Join(err, s.remote.RestoreTrash(ctx))
	}
	if err != nil {
		return err
	}
	// The calendar may have been changed since unusedSince was read from it.
	now := time.Now()
	jump := now.Round(0).Sub(unusedSince.Round(0)) - now.Sub(unusedSince)
	unusedSince = unusedSince.Add(jump.Truncate(time.Second) - s.timing.markError)
	sweep := bucket.Sweep{Bucket: s.remote.Bucket, UnusedSince: unusedSince, Skew: skew}
	sweep.Live = func(h format.Hash) bool { return !s.IsPurged(h) && live(h) }
	sweep.Spared = s.oldestSpared.note
	if used, isAny := s.remote.late.oldestSince(unusedSince); isAny { // the node that sweeps its part may not have come to it
		s.oldestSpared.note(used)
	}
	sweep.LocalTrash = &s.remote.trash
	s.remote.trash.sweeping.Lock()
	defer s.remote.trash.sweeping.Unlock()
	sweep.Freed = func(h format.Hash) {
		s.cache.Invalidate(h)
		s.remote.cache.Drop(h, time.Now())
		s.counts.swept.Add(1)
	}
	sweep.Left = func(h format.Hash) {
		if !live(h) {
			s.leftGarbage.Store(true)
		}
	}
	s.freeWaiting(live, unusedSince)
	for b := range s.remote.trash.All() {
		if b.Used.Before(unusedSince) {
			sweep.Left(b.Hash)
		}
	}
	for cached := range s.remote.cache.All() { // of the parts that other nodes sweep, too
		if cached.Used.Before(unusedSince) && !live(cached.Hash) {
			s.remote.cache.Drop(cached.Hash, cached.Used)
		}
	}
	group, parts := errgroup.WithContext(ctx)
	group.SetLimit(4)
	s.checkSameStore() // which asks the other nodes, if that is due
	share := s.Share()
	for part := range 256 {
		if share.Has(byte(part)) {
			group.Go(func() error { return sweep.Run(parts, byte(part)) })
		}
	}
	if err := errors.Join(group.Wait(), s.wipeLocalCopies(ctx)); err != nil || !share.Has(0) {
		return err
	}
	return s.remote.Tidy(ctx)
}

// freeWaiting drops the garbage that has yet to be uploaded, which a full store would never take.
// Whoever has been told since that such a block is saved has had it uploaded, or has brought it here again.
func (s *Store) freeWaiting(live func(format.Hash) bool, unusedSince time.Time) {
	for b := range s.disk.All() {
		switch {
		case !b.Used.Before(unusedSince) || live(b.Hash):
		case s.disk.Free(b.Hash, unusedSince.Add(-1)):
			s.counts.swept.Add(1)
			s.wantRepair() // which compacts
		case s.disk.Has(b.Hash):
			s.leftGarbage.Store(true)
		}
	}
}

func (s *Store) wipeLocalCopies(ctx context.Context) error {
	s.walking.Lock()
	defer s.walking.Unlock()
	return diskError(errors.Join(s.disk.Wipe(ctx, s.pace), s.remote.cache.Wipe(ctx, s.pace), s.remote.trash.Wipe(ctx, s.pace)))
}

// Share returns the parts of the object store that this node sweeps, or none if it has no such store.
// It stands in for each node that has never shown the same store. Two may sweep one part.
func (s *Store) Share() (share bucket.Share) {
	members := s.members.Load()
	for part := 0; s.remote != nil && part < 256; part++ {
		homes := members.ranked(format.Hash{byte(part)})
		first := slices.IndexFunc(homes, func(n *format.Node) bool { return s.isSelf(n) || s.remote.comparison.sharesStore(n.ID) })
		if first >= 0 && s.isSelf(homes[first]) {
			share.Add(byte(part))
		}
	}
	return share
}

// examineBucket also notes whether the bucket has versioning.
func (s *Store) examineBucket(ctx context.Context) (skew time.Duration, err error) {
	skew, err = s.remote.Examine(ctx, s.Self)
	if err == nil || errors.Is(err, bucket.ErrUnversioned) {
		s.remote.unversioned.Store(err != nil)
	}
	return skew, err
}

// LacksVersioning asks the bucket, if there is one, whether Sweep would fail with bucket.ErrUnversioned.
// If it gives no answer, the last one stands.
func (s *Store) LacksVersioning(ctx context.Context) bool {
	if s.remote == nil {
		return false
	}
	s.examineBucket(ctx)
	return s.remote.unversioned.Load()
}
