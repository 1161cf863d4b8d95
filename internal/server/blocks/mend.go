package blocks

import (
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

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

// repairBlocks repairs some blocks, and returns how many it could not. It calls strikeOut for the nodes that may still lack any.
func (s *Store) repairBlocks(v *membership, batch []pack.Info, strikeOut func(format.NodeID)) (unsettled int) {
	passedOver := func(n *format.Node) bool {
		dead := s.dead(n)
		if dead {
			strikeOut(n.ID)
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
				strikeOut(n.ID)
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
	whole := true
	for {
		lacking, err := s.lackedBy(v, n, share)
		if err != nil {
			return false
		}
		declined, isSent := s.sendTo(n, s.notUploadedBy(n, s.wanted(n, lacking)))
		if whole = whole && isSent; len(declined) == 0 {
			return whole
		}
		if share = declined; !s.sleep(offerAgainAfter) || s.members.Load() != v {
			return false
		}
	}
}

// lackedBy asks a node about its share, and returns the blocks that it must be sent.
func (s *Store) lackedBy(v *membership, n *format.Node, share []*repairBlock) (lacking []*repairBlock, err error) {
	names := make(blockrpc.Names, len(share))
	for i, b := range share {
		names[i] = blockrpc.Name{Hash: b.Hash, Age: blockrpc.AgeOf(s.lastUse(b))}
		if !b.surplus { // this node keeps its own record of that use
			names[i].Age += ageRounding
		}
	}
	answer, err := s.haveAt(n, names)
	if err != nil {
		return nil, err
	}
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
	return lacking, nil
}

// sendTo returns the blocks that a node does not want for now, and reports whether it has taken all others.
func (s *Store) sendTo(n *format.Node, unsent []*repairBlock) (declined []*repairBlock, whole bool) {
	whole = true
	for batch := range blockrpc.Batches(unsent, func(b *repairBlock) int { return b.Size }) {
		accepted, others, err := s.offerTo(n, batch)
		sent := 0
		if err == nil && len(accepted) > 0 {
			sent, err = s.copyTo(n, accepted)
		}
		if err != nil {
			noteRefused(n, append(declined, unsent...), err)
			return nil, false
		}
		unsent = unsent[len(batch):]
		declined = append(declined, others...)
		whole = whole && sent == len(accepted)
	}
	return declined, whole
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

// notUploadedBy leaves out what a node lacks because it has S3 and this one not yet. It would upload those once more after each round.
// A copy that this node is about to drop is sent all the same, since only that passes on its last use.
func (s *Store) notUploadedBy(n *format.Node, lacking []*repairBlock) (rest []*repairBlock) {
	mayHaveS3 := s.remote == nil
	for some := range slices.Chunk(lacking, delegatedAtOnce) {
		var uploaded blockrpc.Presence
		if mayHaveS3 {
			names := make(blockrpc.Names, len(some))
			for i, b := range some {
				names[i].Hash = b.Hash
			}
			ctx, cancel := context.WithTimeout(s.ctx, 2*workLimit)
			mayHaveS3 = s.pool.Call(ctx, n, blockrpc.KindHaveRemote, 0, &names, &uploaded) == nil && len(uploaded.Held) == len(some)
			cancel()
		}
		for i, b := range some {
			if mayHaveS3 && uploaded.Held[i] && !b.surplus {
				b.waiting--
			} else {
				rest = append(rest, b)
			}
		}
	}
	return rest
}

// copyTo returns how many of the blocks it could read, and so has sent.
func (s *Store) copyTo(n *format.Node, batch []*repairBlock) (int, error) {
	var blocks []pack.Block
	var sent []*repairBlock
	cost := 0
	for _, b := range batch {
		cost += b.Size + readCost
	}
	if s.sending.Wait(s.ctx, cost); s.ctx.Err() != nil {
		return 0, s.ctx.Err()
	}
	for _, b := range batch {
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
