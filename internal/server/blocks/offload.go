package blocks

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

const (
	// offloadBatch is small, so that what the other owners said of it stays fresh.
	offloadBatch = 256
	// A pass spends this many rests on strays, and then puts the others off. A
	// replay of the log makes thousands, and new blocks must not wait for those.
	strayTime = 3
	// blindRests is for how many rests no receipt is checked, once the store has failed a check.
	blindRests = 30
)

// release notes an upload that began after an entry, and drops the block unless
// a later one has brought it again.
func (s *Store) release(b pack.Info, after uint64) bool {
	s.outbox.mu.Lock()
	defer s.outbox.mu.Unlock()
	s.outbox.unsaved = binary.BigEndian.AppendUint64(append(s.outbox.unsaved, b.Hash[:]...), after)
	dropped := s.outbox.raise(b.Hash, uploadState{uploaded: after}).kept <= after && s.disk.Drop(b.Hash, b.Used)
	if dropped {
		s.counts.handedOff.Add(1)
	}
	return dropped
}

// uploads answers another owner.
func (s *Store) uploads(names blockrpc.Names) *blockrpc.Uploads {
	answer := make(blockrpc.Uploads, len(names))
	for i, n := range names {
		// In this order, as a block is noted as uploaded before it is dropped.
		answer[i].Waiting = s.remote != nil && !s.remote.failing.Load() && s.disk.Has(n.Hash)
		p, _ := s.outbox.look(n.Hash)
		answer[i].After = p.uploaded
	}
	return &answer
}

// offload takes the place of repair. It goes once over this node's blocks, to
// see them into the object store, and reports whether that gave no trouble. A
// round takes as many of these passes as it needs to see off all that was there.
func (s *Store) offload() bool {
	s.walking.Lock()
	defer s.walking.Unlock()
	o := &s.outbox
	if o.round.IsZero() {
		o.round = time.Now().Add(pack.TickLength)
		o.view = s.members.Load()
		o.requests = s.refills.open(o.view)
	}
	oldest, err := s.dispatchAll()
	if o.oldest.Store(oldest); oldest != nil {
		s.wantRepair()
	}
	var left int64 // under load there are always new blocks, which are no trouble
	if err = errors.Join(err, s.disk.Compact(s.ctx, s.pace)); err != nil && s.ctx.Err() == nil {
		s.Logger.Warn("could not move blocks to the object store", "error", err)
		left, _ = s.disk.Usage()
		s.makeUpForTheDead()
	}
	if err != nil || oldest == nil || oldest.After(o.round) {
		if err == nil { // all that waited here is in the object store
			s.refills.fulfil(o.requests)
		}
		if o.view != s.members.Load() {
			s.wantRepair() // the call for that may have been spent on a pass of this round
		}
		o.round = time.Time{}
		s.counts.unsettled.Store(left) // only now: a pass that works may still leave old blocks
		s.counts.rounds.Add(1)
	}
	return err == nil
}

// makeUpForTheDead gives the blocks that cannot be uploaded new copies on other disks.
func (s *Store) makeUpForTheDead() {
	v := s.members.Load()
	isGone := func(n format.Node) bool { return s.dead(&n) }
	if v.active == 0 || !slices.ContainsFunc(v.others, isGone) {
		return
	}
	var batch []pack.Info
	for info := range s.disk.All() {
		if batch = append(batch, info); len(batch) < repairBatch {
			continue
		}
		if s.pace(s.ctx, len(batch)*lookCost) != nil {
			return
		}
		s.repairBlocks(v, batch, func(format.NodeID) {})
		batch = batch[:0]
	}
	s.repairBlocks(v, batch, func(format.NodeID) {})
}

// dispatchAll returns when the oldest of the blocks that it had to leave arrived.
func (s *Store) dispatchAll() (oldest *time.Time, err error) {
	var batch []*outgoing
	allowance := strayTime * s.timing.repairGap
	flush := func() error {
		s.consult(batch)
		began := time.Now()
		err := s.dispatch(batch, allowance > 0)
		s.outbox.save(s.remote.receipts)
		if slices.ContainsFunc(batch, (*outgoing).stray) {
			allowance -= time.Since(began)
		}
		for _, b := range batch {
			if !b.gone {
				oldest = earlier(oldest, b.Used)
			}
		}
		batch = batch[:0]
		return err
	}
	skipped := s.disk.Skipped()
	for info := range s.disk.All() {
		s.outbox.oldest.Store(earlier(s.outbox.oldest.Load(), info.Used))
		if batch = append(batch, &outgoing{Info: info}); len(batch) == offloadBatch {
			if err := flush(); err != nil {
				return oldest, err
			}
		}
	}
	err = flush()
	if err == nil && s.disk.Skipped() != skipped {
		err = errors.New("cannot read a pack of blocks; if that lasts, replace this disk")
	}
	return oldest, err
}

func earlier(a *time.Time, b time.Time) *time.Time {
	if a != nil && a.Before(b) {
		return a
	}
	return new(b)
}

// An outgoing block is a local one during a pass.
type outgoing struct {
	pack.Info
	uploadState
	leave    bool // to a better owner
	answered bool // by another owner
	awaited  bool // another owner has a copy too
	gone     bool
}

// stray reports whether the other owners are done with a block, or never had it,
// and know of no upload.
func (b *outgoing) stray() bool { return b.answered && !b.awaited && b.uploaded < b.kept }

// dispatch drops the blocks that are known to be uploaded, and uploads those
// that no better owner is going to.
func (s *Store) dispatch(batch []*outgoing, strays bool) error {
	group, ctx := errgroup.WithContext(s.ctx)
	group.SetLimit(requestsAtOnce)
	var due []*outgoing
	for _, b := range batch {
		switch {
		case b.kept > 0 && b.uploaded >= b.kept:
			group.Go(func() error {
				if s.isMissingThere(ctx, b.Hash) {
					return s.send(ctx, b)
				}
				b.gone = ctx.Err() == nil && s.release(b.Info, b.uploaded)
				return nil
			})
		case b.leave, b.stray() && (!strays || s.fresh(b)):
		case s.pace(ctx, b.Size+readCost) == nil:
			due = append(due, b)
			group.Go(func() error { return s.send(ctx, b) })
		}
	}
	err := group.Wait()
	if err != nil {
		s.remote.failing.Store(true)
	}
	due = slices.DeleteFunc(due, func(b *outgoing) bool { return b.gone })
	if len(due) > 0 && s.shouldDelegate(err) && s.delegateOffload(due) == nil {
		s.Logger.Warn("this node cannot use the object store, so another has uploaded its blocks", "error", err)
		err = nil
	}
	return errors.Join(err, s.ctx.Err())
}

// isMissingThere checks a receipt, which may be for another store, or for an object that has been lost since.
// A node that cannot look goes by the receipt, or its disk would fill.
func (s *Store) isMissingThere(ctx context.Context, h format.Hash) bool {
	failed := s.remote.lookFailed.Load()
	if failed != nil && time.Since(*failed) < blindRests*s.timing.repairGap || s.remote.comparison.outvoted.Load() {
		return false
	}
	isThere, err := s.remote.Has(ctx, h)
	if err != nil && ctx.Err() == nil {
		s.remote.lookFailed.Store(new(time.Now()))
	}
	return err == nil && !isThere
}

// fresh reports whether the other owners may not have applied a block's entry yet.
func (s *Store) fresh(b *outgoing) bool { return time.Since(b.Used) < s.timing.repairGap }

func (s *Store) send(ctx context.Context, b *outgoing) error {
	if b.stray() {
		if there, err := s.remote.CameFrom(ctx, b.Hash, b.kept); there || err != nil {
			b.gone = there && s.release(b.Info, b.kept)
			return err
		}
	}
	_, latest := s.outbox.look(b.Hash)
	block, err := s.read(b.Hash, nil)
	if err != nil {
		return nil // another owner will find that this one has none
	}
	if err := s.putObject(ctx, b.Hash, block, b.kept, b.Used); err != nil {
		return err
	}
	if b.kept == 0 { // each owner uploads such a block, so a restore would triple the bucket until the next sweep
		s.remote.RemoveDuplicates(ctx, b.Hash)
	}
	b.gone = s.release(b.Info, latest)
	return nil
}

// consult asks the blocks' other owners. One that does not answer is passed over.
func (s *Store) consult(batch []*outgoing) {
	type question struct {
		*outgoing
		better bool // the owner ranks above this node
	}
	v, questions := s.members.Load(), map[*format.Node][]question{}
	for _, b := range batch {
		if b.uploadState, _ = s.outbox.look(b.Hash); b.kept == 0 {
			continue
		}
		better := true
		for _, n := range blockrpc.Owners(slices.DeleteFunc(v.ranked(b.Hash), s.pool.Down)) {
			if better = better && !s.isSelf(n); !s.isSelf(n) {
				questions[n] = append(questions[n], question{b, better})
				b.leave = b.leave || better && s.fresh(b)
			}
		}
	}
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	for n, about := range questions {
		asking.Go(func() {
			names := make(blockrpc.Names, len(about))
			for i, q := range about {
				names[i].Hash = q.Hash
			}
			answers := s.uploadsAt(n, names)
			mu.Lock()
			defer mu.Unlock()
			for i, a := range answers {
				q := about[i]
				q.uploaded, q.leave = max(q.uploaded, a.After), q.leave || q.better && a.Waiting
				q.answered, q.awaited = true, q.awaited || a.Waiting
			}
		})
	}
	asking.Wait()
}

// uploadsAt returns nothing if the call fails.
func (s *Store) uploadsAt(n *format.Node, names blockrpc.Names) (answers blockrpc.Uploads) {
	ctx, cancel := context.WithTimeout(s.ctx, 4*s.timing.ping)
	defer cancel()
	if s.pool.Call(ctx, n, blockrpc.KindUploads, len(names)*len(format.Hash{}), &names, &answers) != nil || len(answers) != len(names) {
		return nil
	}
	return answers
}
