package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// amendBeyondAFrame makes more amendments than one message holds, and returns a jump over them.
func (s *story) amendBeyondAFrame() *reply.Vouched {
	group := format.Group{ID: format.GroupID(len(team.Policy.Groups)), Name: strings.Repeat("g", 255)}
	edits := format.Edits{Groups: slices.Repeat([]format.Group{group}, 33_000)}
	for range 4 {
		s.OrderOps(s.writer.SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(s.writer.Policy, 0, edits)}))
		s.catchUp(s.writer)
	}
	s.save(fx.Write("a", 1))
	policy, head := s.writer.Policy.Hash, s.History.Head(s.Size())
	return s.Vouched(head.Size, team.VouchUnder(policy, 0, head), team.VouchUnder(policy, 1, head))
}

func TestADeviceCatchesUpOnMoreAmendmentsThanAFrameHolds(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	s, away := newStory(t), team.Client(1)
	jump := s.amendBeyondAFrame()
	for away.Size() < jump.Size {
		before := away.Size()
		reply := s.Answer(away, jump, 0, nil)
		if size := len(codec.Encode(reply)); size > wire.MaxFrame {
			t.Fatalf("a reply has %d bytes", size)
		}
		if _, err := away.Accept(reply); err != nil || away.Size() == before {
			t.Fatalf("no progress from size %d: %v", before, err)
		}
	}
}

// The device asks the archive for them: see TestADeviceJoinsAfterMoreAmendmentsHaveExpiredThanAFrameHolds.
func TestADeviceCatchesUpOnMoreExpiredAmendmentsThanAFrameHolds(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	s := newStory(t)
	jump := s.amendBeyondAFrame()
	s.Limit(epoch.Limits{Horizon: jump.Size})
	if size := len(codec.Encode(s.Answer(team.Client(1), jump, 0, nil))); size > wire.MaxFrame {
		t.Errorf("the reply has %d bytes, and cannot be sent", size)
	}
}
