package blocks

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/sys/stall"
)

// copyCountTimeout is how long Missing waits when several nodes are silent. Calling
// a block missing is always safe: it is then uploaded again.
const copyCountTimeout = 3 * time.Second

// lostZonePatience is how long a block that has a copy waits for word of a second from a single
// failure zone. That zone may be lost, and making another copy is as good.
const lostZonePatience = 200 * time.Millisecond

// Missing returns those of hs that lack enough durable copies. The others are
// from then on as safe from Sweep as if they had just been put.
func (s *Store) Missing(ctx context.Context, hs []format.Hash) ([]format.Hash, error) {
	return s.search(ctx, hs, func() bool { return false })
}

// Lost is Missing for the blocks of an update, which cannot be uploaded again.
// It waits while nodes that have only just fallen silent could hold all copies.
func (s *Store) Lost(ctx context.Context, hs []format.Hash) ([]format.Hash, error) {
	lost, err := s.search(ctx, hs, func() bool { return s.justGone() >= s.members.Load().need() })
	if len(lost) == 0 || s.remote != nil {
		return lost, err
	}
	// A count ends once too few nodes are left to have enough copies, which may be before the holder of the last one has
	// answered. Or S3 is being turned on, and the blocks are there, where only a few nodes can get them so far.
	rescue := ctx
	if !s.anotherHasS3(ctx) {
		var cancel context.CancelFunc
		rescue, cancel = stall.Limit(ctx, copyCountTimeout)
		defer cancel()
	}
	if s.replicateAll(rescue, lost) != nil {
		return lost, ctx.Err()
	}
	return nil, nil
}

// replicateAll stops at the first block that fails.
func (s *Store) replicateAll(ctx context.Context, hs []format.Hash) error {
	group, rescue := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, h := range hs {
		if rescue.Err() != nil {
			break
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(rescue, workLimit)
			defer cancel()
			if err := s.replicate(ctx, h); err != nil {
				return err
			}
			stall.Progress(ctx)
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// search gives absent nodes a moment, which begins once hidden reports false.
func (s *Store) search(ctx context.Context, hs []format.Hash, hidden func() bool) ([]format.Hash, error) {
	began := time.Now()
	err := s.pool.Retry(ctx, func() (done bool, err error) {
		absent := s.down()
		hs, err = s.missing(ctx, hs)
		if s.CutOff != nil && s.CutOff() || len(hs) > 0 && hidden() {
			began = time.Now() // if cut off, this node is the absent one
			absent++
		}
		return err != nil || len(hs) == 0 || absent+s.down() == 0 || time.Since(began) > copyCountTimeout, err
	})
	if err != nil {
		return nil, err
	}
	return hs, nil
}

// down counts the nodes that have not been answering.
func (s *Store) down() (count int) {
	for _, n := range s.members.Load().others {
		if s.pool.Down(&n) {
			count++
		}
	}
	return count
}

func (s *Store) missing(ctx context.Context, hs []format.Hash) (missing []format.Hash, err error) {
	unasked := hs
	for batch := range slices.Chunk(hs, blockrpc.MaxBatch) {
		names := make(blockrpc.Names, len(batch))
		for i, h := range batch {
			names[i].Hash = h
		}
		held, err := s.held(ctx, names)
		if s.shouldDelegate(err) {
			more, err := s.delegateMissing(ctx, unasked)
			return append(missing, more...), err
		}
		if err != nil {
			return nil, err
		}
		stall.Progress(ctx)
		unasked = unasked[len(batch):]
		for i, h := range batch {
			if !held[i] {
				missing = append(missing, h)
			}
		}
	}
	return missing, nil
}

// held says which blocks are durable. Those that have a copy, but too few, are
// replicated on the spot.
func (s *Store) held(ctx context.Context, names blockrpc.Names) ([]bool, error) {
	var v *membership
	if err := s.pool.Retry(ctx, func() (bool, error) { v = s.members.Load(); return v.active > 0, nil }); err != nil {
		return nil, err
	}
	copies, err := s.countCopies(ctx, v, names)
	if err != nil {
		return nil, err
	}
	if s.remote != nil { // second, because that is where blocks move to
		held, err := s.claimRemote(ctx, names, copies)
		return held, errors.Join(err, ctx.Err(), s.ctx.Err())
	}
	held := make([]bool, len(names))
	rescue, cancel := context.WithTimeout(ctx, copyCountTimeout)
	defer cancel()
	for i, found := range copies {
		held[i] = v.isDurable(found) || found.nodes > 0 && s.replicate(rescue, names[i].Hash) == nil
	}
	return held, errors.Join(ctx.Err(), s.ctx.Err())
}

// sound is held that also reads each block if the cluster keeps only one copy.
// An entry in an index, or an object's name, says nothing of the bytes.
func (s *Store) sound(ctx context.Context, names blockrpc.Names) ([]bool, error) {
	if len(names) > blockrpc.MaxChecked {
		return nil, errors.New("too many blocks to check at once")
	}
	held, err := s.held(ctx, names)
	if err != nil || s.remote == nil && s.members.Load().need() > 1 {
		return held, err
	}
	var readers errgroup.Group
	readers.SetLimit(4)
	for i, name := range names {
		if held[i] {
			readers.Go(func() error {
				held[i] = s.readSoleCopy(ctx, name.Hash) == nil
				return nil
			})
		}
	}
	readers.Wait()
	return held, ctx.Err()
}

// readSoleCopy reads a block from where it is kept, and from no cache of this node's.
func (s *Store) readSoleCopy(ctx context.Context, h format.Hash) (err error) {
	switch {
	case s.remote != nil:
		_, err = s.fetchObject(ctx, h)
	case s.disk.Has(h):
		_, err = s.read(h, nil)
	default:
		_, err = s.fetcher.Get(ctx, h)
	}
	return err
}

func (s *Store) replicate(ctx context.Context, h format.Hash) error {
	data, err := s.Get(ctx, h)
	if err != nil {
		return err
	}
	return s.put(ctx, []pack.Block{{Hash: h, Data: data, Used: time.Now()}}, nil)
}

// copySearch is the state of the search for one block's copies.
type copySearch struct {
	name    blockrpc.Name
	unasked []*format.Node
	copies  spread
	awaited []*format.Node
	started bool
}

// countCopies counts each block's copies, up to the number needed: at its owners,
// and if that is not enough then everywhere. It waits for no node whose answer
// could not matter.
func (s *Store) countCopies(ctx context.Context, v *membership, names blockrpc.Names) ([]spread, error) {
	type reply struct {
		node  *format.Node
		about []*copySearch
		held  []bool // nil if the call failed
	}
	tallies := make([]copySearch, len(names))
	for i, name := range names {
		tallies[i] = copySearch{name: name, unasked: blockrpc.Prefer(v.placement.Rank(name.Hash), s.pool.Down)}
	}
	replies, over := make(chan reply), make(chan struct{})
	defer close(over)
	limit := time.NewTimer(copyCountTimeout)
	defer limit.Stop()
	patience := time.NewTimer(lostZonePatience)
	defer patience.Stop()
	waitsForOneZone := true
	for open := true; open; {
		var questions map[*format.Node][]*copySearch
		if questions, open = s.plan(v, tallies, waitsForOneZone); !open {
			break
		}
		for node, about := range questions {
			go func() {
				asked := make(blockrpc.Names, len(about))
				for i, t := range about {
					asked[i] = t.name
				}
				answer, _ := s.haveAt(node, asked)
				select {
				case replies <- reply{node, about, answer.Held}:
				case <-over:
				}
			}()
		}
		select {
		case r := <-replies:
			for i, t := range r.about {
				t.awaited = without(t.awaited, r.node)
				if r.held != nil && r.held[i] {
					t.copies = t.copies.with(r.node)
				}
			}
		case <-patience.C:
			waitsForOneZone = false
		case <-limit.C:
			open = false
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	copies := make([]spread, len(names))
	for i := range tallies {
		copies[i] = tallies[i].copies
	}
	return copies, nil
}

// plan decides whom to ask next, and whether any block's count is still open.
func (s *Store) plan(v *membership, tallies []copySearch, waitsForOneZone bool) (questions map[*format.Node][]*copySearch, open bool) {
	questions = map[*format.Node][]*copySearch{}
	for i := range tallies {
		t := &tallies[i]
		if v.isDurable(t.copies) {
			continue
		}
		var next []*format.Node
		if !t.started {
			t.started = true
			next = t.unasked[:min(len(t.unasked), blockrpc.Replicas)]
			t.unasked = t.unasked[len(next):]
		} else if !v.outlastsOneLoss(spread{}.withAll(t.awaited)) {
			next = slices.DeleteFunc(t.unasked, s.pool.Down)
			t.unasked = nil
		}
		for _, n := range next {
			questions[n] = append(questions[n], t)
		}
		t.awaited = append(t.awaited, next...)
		mayBeDurable := len(t.unasked) > 0 || v.outlastsOneLoss(t.copies.withAll(t.awaited))
		isWorthWaiting := waitsForOneZone || len(t.unasked) > 0 || !v.isInOneZone(spread{}.withAll(t.awaited))
		open = open || len(t.awaited) > 0 && mayBeDurable && isWorthWaiting
	}
	return questions, open
}

// haveAt asks one node what is on its disk. If that fails the answer is empty.
func (s *Store) haveAt(n *format.Node, names blockrpc.Names) (blockrpc.Presence, error) {
	if s.isSelf(n) {
		return *s.have(names), nil
	}
	h, err := s.pool.CallPresence(n, blockrpc.KindHaveLocal, names)
	if err != nil {
		return blockrpc.Presence{}, err
	}
	return h, nil
}
