package ledger_test

import (
	"bytes"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

func (s *story) idle(epochs int) {
	for i := range epochs {
		if s.OrderOps(); i%500 == 0 {
			s.checkpoint()
		}
	}
}

func TestTheHeldStateStaysLongerButNotForEver(t *testing.T) {
	s := newStory(t)
	s.idle(10)
	s.History.Hold(5)
	if s.idle(6000); !s.History.Recent(5) || s.History.Recent(4) {
		t.Fatal("it should be the oldest in memory")
	}
	if s.idle(15_000); s.History.Recent(5) || s.History.Recent(s.Size()-5000) || !s.History.Recent(s.Size()-4000) {
		t.Fatal("only the usual ones should be left")
	}
}

func TestWhatManyWantOfAnOldEpochIsMadeOnce(t *testing.T) {
	s := newStory(t)
	s.save(fx.Changes([]fx.Edit{fx.Model{}.RandomEdit(func(int) int { return 0 })})...)
	number := s.Size() - 1
	s.idle(5000)
	if replay := fx.Must(s.Past.Replay(number)); s.History.Recent(number) || replay != fx.Must(s.Past.Replay(number)) {
		t.Fatal("it is not old, or its replay was made twice")
	}
	first, _, err := s.Past.Find(0, 1)
	if second, _, _ := s.Past.Find(0, 1); err != nil || first != second {
		t.Fatalf("it was read twice, or not at all: %v", err)
	}
}

func TestAReadIsAnsweredFromABaseThatHasLeftMemory(t *testing.T) {
	s := newStory(t)
	s.save(fx.Write("read", 1))
	base := s.Size()
	s.save(fx.Write("read", 2))
	want := s.readAt(base, format.Query{Path: fx.Path("read")})
	s.idle(5000)
	if s.History.Recent(base) || !bytes.Equal(s.readAt(base, format.Query{Path: fx.Path("read")}), want) {
		t.Error("the state is not old, or the replies differ")
	}
}

// readAt returns the reply to a read whose ticket ends the history of a size, for a client that has accepted that.
func (s *story) readAt(size uint64, queries ...format.Query) []byte {
	read, receipt := &reply.Read{Queries: queries}, new(reply.Receipt)
	read.Epoch, receipt.Epoch = size-1, size-1
	plan := reply.Plan{Reads: []*reply.Read{read}, Receipts: []*reply.Receipt{receipt}, Builder: reply.NewProofBuilder()}
	defer plan.Builder.Release()
	reply := fx.Must(s.Replier.Reply(&reply.Cursor{Size: size, TallySize: size, VectorSize: size}, plan))
	if !read.Answered {
		s.t.Fatal("the read is not answered")
	}
	return codec.Encode(reply)
}
