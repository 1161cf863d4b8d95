package blocks

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// All work in the background draws on one budget, so that users keep the rest. Repair starts at that rate too, and speeds up while they are calm.
const (
	backgroundBytesPerSecond = 64 << 20
	lookCost                 = 1 << 10 // for asking about a block, which makes 65,000 a second
	listCost                 = 16      // for passing over one that needs no question
	readCost                 = 4 << 10 // for reading one, on top of its size
	// A batch of repair ends at either limit.
	repairBatch, repairBatchBytes = 1024, 32 << 20
	// firstLook is how many blocks a round lists before it compares the sums again.
	firstLook = 16 << 10
	// pendingPerWorker leaves most of pendingBytes to uploads, since a worker has one call under way.
	pendingPerWorker = 16 << 20
)

func (s *Store) pace(ctx context.Context, bytes int) error { return s.budget.WaitN(ctx, bytes) }

func (s *Store) wantRepair() {
	select {
	case s.repairWanted <- struct{}{}:
	default:
	}
}

// endRest lets the next round of repair begin at once. An object store is spared that.
func (s *Store) endRest() {
	if s.remote != nil {
		return
	}
	select {
	case s.restEnded <- struct{}{}:
	default:
	}
}

// rest is sleep that endRest cuts short.
func (s *Store) rest(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-s.restEnded:
	case <-s.ctx.Done():
	}
	return s.ctx.Err() == nil
}

func (s *Store) repairLoop() {
	round := s.repair
	if s.remote != nil {
		round = s.offload
	}
	s.every(s.timing.review, func() {
		s.review.isDue.Store(true)
		s.wantRepair()
	})
	for rest := s.timing.repairGap; s.rest(rest); {
		select {
		case <-s.repairWanted:
		case <-s.ctx.Done():
			return
		}
		if round() {
			rest = s.timing.repairGap
		} else {
			rest = min(2*rest, 16*s.timing.repairGap)
			s.wantRepair()
		}
	}
}

// A review is a round that asks about every block, whatever the sums say. It is slow, so it gives way to a node that asks to be refilled.
type review struct {
	isDue        atomic.Bool
	requestsSeen uint64 // how many there had been when the last round began. Store.walking guards it
}

// repair goes once over this node's blocks. It sends each to those of its
// owners that lack it, and drops those that belong elsewhere and are there.
// It reports whether all is then as it should be.
func (s *Store) repair() bool {
	s.walking.Lock()
	defer s.walking.Unlock()
	v := s.members.Load()
	if v.active == 0 {
		return false
	}
	requestsSeen := s.refills.count.Load()
	isReview := s.review.isDue.Load() && requestsSeen == s.review.requestsSeen
	s.review.requestsSeen = requestsSeen
	requests := s.refills.open(v)

	dropped, skipped := s.counts.handedOffBytes.Load(), s.disk.Skipped()
	r := newRound(s, v, requests)
	defer r.wait()
	for batch := range r.batches(isReview) {
		givesWay := isReview && s.refills.count.Load() != requestsSeen
		if givesWay || s.paceQuestions(len(batch), isReview) != nil || s.members.Load() != v {
			return false
		}
		// When the placement changes, the others may be sending as much as this node hands over.
		limit := s.uncompactedLimit()
		if r.begin(batch); r.bytesBegun > limit {
			r.wait()
		}
		if s.counts.handedOffBytes.Load()-dropped > limit {
			r.wait()
			if s.compactHandedOff(); !s.owesCompaction.Load() {
				s.endRest()
			}
			return false
		}
	}
	unsettled := r.wait() + r.awaitingOwners()
	if s.disk.Skipped() == skipped {
		s.refills.fulfil(requests)
	} else {
		s.Logger.Warn("cannot read a pack of blocks, so other nodes may lack them; if that lasts, replace this disk")
		unsettled++
	}
	if unsettled == 0 {
		s.settled.Store(v)
	}
	s.counts.unsettled.Store(int64(unsettled))
	s.counts.rounds.Add(1)
	if isReview {
		s.review.isDue.Store(false)
	} else if s.review.isDue.Load() {
		s.wantRepair()
	}
	if s.counts.handedOffBytes.Load() != dropped || s.owesCompaction.Load() {
		s.compactHandedOff()
	}
	return unsettled == 0
}

// uncompactedLimit is how many bytes a round may hand over before it frees their space, and begins again.
func (s *Store) uncompactedLimit() int64 { return int64(s.space().free / 4) }

// compactHandedOff leaves that to a later round if a sweep has given way to this one.
func (s *Store) compactHandedOff() {
	s.owesCompaction.Store(true)
	if s.freeing.TryLock() {
		defer s.freeing.Unlock()
		s.compact()
	}
}

// beginFreeing takes both locks, and returns what gives them back.
func (s *Store) beginFreeing() (end func()) {
	s.freeing.Lock()
	s.walking.Lock()
	return func() {
		s.freeing.Unlock()
		s.walking.Unlock()
		if s.owesCompaction.Load() {
			s.wantRepair()
		}
	}
}

// giveWay is pace between beginFreeing and its end. It lets repair in, which a restarted node may be waiting for.
func (s *Store) giveWay(ctx context.Context, bytes int) error {
	s.walking.Unlock()
	defer s.walking.Lock()
	return s.pace(ctx, bytes)
}

func (s *Store) compact() {
	s.owesCompaction.Store(false)
	if err := s.disk.Compact(s.ctx, s.pace); err != nil && s.ctx.Err() == nil {
		s.Logger.Warn("could not free the space of blocks that were handed over", "error", err)
	}
}

// paceQuestions holds a review to the budget. Any other round mends something, and takes what clients leave.
func (s *Store) paceQuestions(blocks int, isReview bool) error {
	if isReview {
		return s.pace(s.ctx, blocks*lookCost)
	}
	s.sending.Wait(s.ctx, blocks*lookCost)
	return s.ctx.Err()
}

// A round repairs several batches at once, so that reading, sending and the receivers' syncs overlap.
type round struct {
	store      *Store
	members    *membership
	found      findings
	workers    errgroup.Group
	unsettled  atomic.Int64
	bytesBegun int64 // since the last wait

	mu       sync.Mutex
	requests refillRequests // less those of the nodes that may still lack a block
}

func newRound(s *Store, v *membership, requests refillRequests) *round {
	r := &round{store: s, members: v, found: make(findings, pack.Ranges), requests: requests}
	r.workers.SetLimit(max(1, int(pendingBytes/pendingPerWorker)))
	return r
}

// batches yields the blocks that need questions. What is amiss is mostly new, so it compares
// the sums again each time that it has listed four times as many, and stops once they all agree.
func (r *round) batches(isReview bool) iter.Seq[[]pack.Info] {
	s, listed, compareAt := r.store, 0, 0
	needsQuestion := func(h format.Hash) bool {
		if listed++; listed%repairBatch == 0 {
			s.pace(s.ctx, repairBatch*listCost)
		}
		return r.found[pack.RangeOf(h)] == unknown
	}
	return func(yield func([]pack.Info) bool) {
		var batch []pack.Info
		bytes := 0
		flush := func() bool {
			full := batch
			batch, bytes = nil, 0
			return len(full) == 0 || yield(full)
		}
		for _, list := range s.disk.Lists() {
			if !isReview && listed >= compareAt {
				if !flush() {
					return
				}
				if r.wait(); !s.compare(r.members, r.strikeOut, r.found) {
					return
				}
				compareAt = max(4*listed, firstLook)
			}
			for info := range list(needsQuestion) {
				batch, bytes = append(batch, info), bytes+info.Size
				if isFull := len(batch) == repairBatch || !isReview && bytes >= repairBatchBytes; isFull && !flush() {
					return
				}
			}
		}
		flush()
	}
}

// awaitingOwners counts the blocks that all owners have but those which do not answer.
func (r *round) awaitingOwners() (blocks int) {
	for i, f := range r.found {
		if f == agreedExcept {
			blocks += r.store.disk.Sum(pack.Range(i)).Blocks()
		}
	}
	return blocks
}

// begin returns once a worker has taken the batch.
func (r *round) begin(batch []pack.Info) {
	for _, info := range batch {
		r.bytesBegun += int64(info.Size)
	}
	r.workers.Go(func() error {
		r.unsettled.Add(int64(r.store.repairBlocks(r.members, batch, r.strikeOut)))
		return nil
	})
}

func (r *round) strikeOut(id format.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.requests, id)
}

// wait returns how many blocks could not be repaired.
func (r *round) wait() int {
	r.workers.Wait()
	r.bytesBegun = 0
	return int(r.unsettled.Load())
}

// scrubLoop reads every block, soon after a start and then daily, since read
// drops the bad ones. It takes a quarter of the budget.
func (s *Store) scrubLoop() {
	for pause := min(s.timing.scrub, 5*time.Minute); s.sleep(pause); pause = s.timing.scrub {
		for info := range s.disk.All() {
			if s.pace(s.ctx, 4*(info.Size+readCost)) != nil {
				return
			}
			s.read(info.Hash, nil)
			s.counts.scrubbed.Add(1)
		}
	}
}
