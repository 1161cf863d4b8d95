package blocks

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// All work in the background draws on one budget, so that users keep the rest.
const (
	backgroundBytesPerSecond = 64 << 20
	lookCost                 = 1 << 10 // for asking about a block, which makes 65,000 a second
	listCost                 = 16      // for passing over one that needs no question
	readCost                 = 4 << 10 // for reading one, on top of its size
	repairBatch              = 1024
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
	found := make(findings, pack.Ranges)
	if !isReview {
		s.compare(v, requests, found)
	}

	unsettled, dropped := 0, s.counts.handedOffBytes.Load()
	listed := 0
	needsQuestion := func(h format.Hash) bool {
		if listed++; listed%repairBatch == 0 {
			s.pace(s.ctx, repairBatch*listCost)
		}
		f := found[pack.RangeOf(h)]
		if f == agreedExcept && s.disk.Has(h) {
			unsettled++
		}
		return f == unknown
	}
	cutShort := false
	skipped := s.disk.Skipped()
	batch := make([]pack.Info, 0, repairBatch)
	for info := range s.disk.Some(needsQuestion) {
		if batch = append(batch, info); len(batch) < repairBatch {
			continue
		}
		givesWay := isReview && s.refills.count.Load() != requestsSeen
		if givesWay || s.pace(s.ctx, len(batch)*lookCost) != nil || s.members.Load() != v {
			return false
		}
		unsettled += s.repairBlocks(v, batch, requests)
		batch = batch[:0]
		// When the placement changes, the others may be sending as much as this node hands over.
		if s.counts.handedOffBytes.Load()-dropped > s.uncompactedLimit() {
			cutShort = true
			break
		}
	}
	if cutShort {
		s.compactHandedOff()
		s.endRest()
		return false
	}
	unsettled += s.repairBlocks(v, batch, requests)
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
	if s.counts.handedOffBytes.Load() != dropped {
		s.compactHandedOff()
	}
	return unsettled == 0
}

// uncompactedLimit is how many bytes a round may hand over before it frees their space, and begins again.
func (s *Store) uncompactedLimit() int64 { return int64(s.space().free / 4) }

func (s *Store) compactHandedOff() {
	if err := s.disk.Compact(s.ctx, s.pace); err != nil && s.ctx.Err() == nil {
		s.Logger.Warn("could not free the space of blocks that were handed over", "error", err)
	}
}

// repairBlock is a local block under repair.
type repairBlock struct {
	pack.Info
	surplus bool
	waiting int  // other owners, and their stand-ins, that are not yet known to hold it
	noRoom  int  // how many of those are full, and have been given a stand-in
	doubted bool // an owner goes by another list of nodes, and might hand it back
	claimed bool // by the owner that is being supplied
	sent    bool // to some owner in this round, which therefore has a good copy

	untried   []*format.Node // the nodes that may take it and have not been asked, best first
	homes     []*format.Node // have been asked, and have not refused it
	vacancies int            // how many of those to ask next: the owners, and then one for each node that refuses it
}

// ageRounding is more than a block's age loses on its way to another node. Asking for a block counts
// as a use of that age, so each round of repair would otherwise make it newer, and keep it from a sweep.
const ageRounding blockrpc.Age = 3

// lastUse is the time of use to pass on. A node that is about to drop its copy
// must allow for a use that it alone heard of, and forgot in a restart.
func (s *Store) lastUse(b *repairBlock) time.Time {
	if b.surplus {
		return s.idleSince(b)
	}
	return b.Used
}

// idleSince is a time since which the block has certainly not been used here.
func (s *Store) idleSince(b *repairBlock) time.Time {
	if opened := s.disk.Opened(); b.Used.Before(opened) {
		return opened
	}
	return b.Used
}

// repairBlocks repairs some blocks, and returns how many it could not. It strikes out
// the requests of the nodes that may still lack any.
func (s *Store) repairBlocks(v *membership, batch []pack.Info, requests refillRequests) (unsettled int) {
	passedOver := func(n *format.Node) bool {
		dead := s.dead(n)
		if dead {
			delete(requests, n.ID)
		}
		return dead
	}
	s.counts.asked.Add(int64(len(batch)))
	inDoubt := s.MembersInDoubt != nil && s.MembersInDoubt()
	stocks := make([]repairBlock, len(batch))
	for i, info := range batch {
		// Whomever each node takes for dead, those that Owners picks from all the holders defer to nobody.
		homes := slices.DeleteFunc(v.ranked(info.Hash), passedOver)
		owners := blockrpc.Owners(homes)
		stocks[i] = repairBlock{Info: info, surplus: !slices.ContainsFunc(owners, s.isSelf), untried: homes, vacancies: len(owners)}
		stocks[i].doubted = inDoubt || len(owners) < min(blockrpc.Replicas, v.active)
	}
	for shares := s.nextShares(stocks); len(shares) > 0; shares = s.nextShares(stocks) {
		for n, share := range shares {
			if s.pool.Down(n) || !s.supply(v, n, share) {
				delete(requests, n.ID)
			}
		}
	}
	for _, b := range stocks {
		// A node that drains cannot wait for a full owner, if that has a stand-in.
		isElsewhere := b.waiting == 0 || v.leaving && b.waiting == b.noRoom && b.vacancies == 0
		switch {
		case b.waiting == 0 && !b.surplus:
		// A use since the listing has yet to be passed on, so Drop refuses.
		case isElsewhere && !b.doubted && s.members.Load() == v && s.disk.Drop(b.Hash, b.Used):
			s.counts.handedOff.Add(1)
			s.counts.handedOffBytes.Add(int64(b.Size))
		default:
			unsettled++
		}
	}
	return unsettled
}

// nextShares fills each block's vacancies, and returns what the other nodes are to hold for that.
func (s *Store) nextShares(stocks []repairBlock) map[*format.Node][]*repairBlock {
	shares := map[*format.Node][]*repairBlock{}
	for i := range stocks {
		b := &stocks[i]
		for ; b.vacancies > 0 && len(b.untried) > 0; b.vacancies-- {
			next := blockrpc.NextHome(b.untried, b.homes)
			n := b.untried[next]
			if !s.isSelf(n) {
				shares[n] = append(shares[n], b)
				b.waiting++
			}
			b.untried = slices.Delete(b.untried, next, next+1)
			b.homes = append(b.homes, n)
		}
	}
	return shares
}

// supply makes sure that one node holds its share, and reports whether it does.
func (s *Store) supply(v *membership, n *format.Node, share []*repairBlock) bool {
	names := make(blockrpc.Names, len(share))
	for i, b := range share {
		names[i] = blockrpc.Name{Hash: b.Hash, Age: blockrpc.AgeOf(s.lastUse(b))}
		if !b.surplus { // this node keeps its own record of that use
			names[i].Age += ageRounding
		}
	}
	answer, err := s.haveAt(n, names)
	if err != nil {
		return false
	}
	var lacking []*repairBlock
	for i, b := range share {
		b.doubted = b.doubted || answer.Members != v.digest
		b.claimed = answer.Held[i]
		// An owner answers from its index. If it is sent the block anyway, it reads its own copy and
		// replaces a bad one. Before a drop one owner must, and all if fewer copies than usual are left.
		lastChance := (b.waiting == 1 || v.leaving && b.waiting-b.noRoom == 1) && !b.sent
		mustRead := b.surplus && !b.doubted && (lastChance || v.active < blockrpc.Replicas)
		if b.claimed && !mustRead {
			b.waiting--
		} else {
			lacking = append(lacking, b)
		}
	}
	whole := true
	unsent := s.wanted(n, lacking)
	for batch := range blockrpc.Batches(unsent, func(b *repairBlock) int { return b.Size }) {
		sent, err := s.copyTo(n, batch)
		if err != nil {
			noteRefused(n, unsent, err)
			return false
		}
		unsent = unsent[len(batch):]
		whole = whole && sent == len(batch)
	}
	return whole
}

// noteRefused has the next node stand in for one that lacks blocks and cannot take them, as when it is full.
func noteRefused(n *format.Node, unsent []*repairBlock, why error) {
	for _, b := range unsent {
		if b.claimed {
			continue
		}
		b.vacancies++
		b.homes = without(b.homes, n)
		if errors.Is(why, blockrpc.ErrFull) {
			b.noRoom++
		}
	}
}

// wanted leaves out what a node lacks because its sweep came before this one's.
func (s *Store) wanted(n *format.Node, lacking []*repairBlock) (wanted []*repairBlock) {
	if len(lacking) == 0 {
		return nil
	}
	names := make(blockrpc.Names, len(lacking))
	for i, b := range lacking {
		names[i] = blockrpc.Name{Hash: b.Hash, Age: blockrpc.AgeOf(s.idleSince(b))}
	}
	garbage, err := s.pool.CallPresence(n, blockrpc.KindFreed, names)
	for i, b := range lacking {
		if err == nil && garbage.Held[i] {
			b.waiting--
		} else {
			wanted = append(wanted, b)
		}
	}
	return wanted
}

// copyTo returns how many of the blocks it could read, and so has sent.
func (s *Store) copyTo(n *format.Node, batch []*repairBlock) (int, error) {
	var blocks []pack.Block
	var sent []*repairBlock
	for _, b := range batch {
		if err := s.pace(s.ctx, b.Size+readCost); err != nil {
			return 0, err
		}
		if data, err := s.read(b.Hash, nil); err == nil {
			blocks, sent = append(blocks, pack.Block{Hash: b.Hash, Data: data, Used: s.lastUse(b)}), append(sent, b)
		} else if b.claimed { // this copy is no better than that
			b.waiting--
		}
	}
	if err := s.holdAt(n, blocks); err != nil {
		return 0, err
	}
	for _, b := range sent {
		b.waiting--
		b.sent = true
	}
	s.counts.copied.Add(int64(len(sent)))
	return len(sent), nil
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
