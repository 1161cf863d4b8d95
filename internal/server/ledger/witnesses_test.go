package ledger_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
)

// saveBulk adds an epoch that is as heavy as one can be, and cheap to apply.
func (s *story) saveBulk() {
	check := format.Change{Action: format.Check, Path: fx.Path("f")}
	s.save(slices.Repeat([]format.Change{check}, format.MaxChanges)...)
}

func TestSpotChecksOfABulkLoadNeedNoStateRebuilt(t *testing.T) {
	s := newStory(t)
	random := rand.New(rand.NewPCG(1, 1))
	model := fx.Model{}
	for range 40 {
		s.saveBulk()
		s.idle(1)
		op := s.writer.SignCounted(fx.Update(s.writer.Policy, model.RandomEdit(random.IntN).Change))
		s.OrderOps(op, op) // the second is left out
		s.catchUp(s.writer)
	}
	s.checkpoint()
	if s.History.Recent(20) {
		t.Fatal("the first states are still in memory")
	}

	archive := archive.Archive{Past: s.Ledger.Past, Pace: func() error { return errors.New("a state must be rebuilt") }}
	head := s.Signed(s.Size())
	for from := uint64(1); from < s.Size(); {
		x, err := archive.Excerpt(from, s.Size(), s.Size())
		if err == nil {
			err = verify.SpotCheck(x, from, team.Policy, &head)
		}
		if err != nil {
			t.Fatalf("from size %d: %v", from, err)
		}
		from += uint64(len(x.Epochs))
	}
}
