package ledger_test

import (
	"bytes"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
)

func (s *story) idle(epochs int) {
	for i := range epochs {
		if s.OrderOps(); i%500 == 0 {
			s.checkpoint()
		}
	}
}

func TestThePinnedStateStaysLongerButNotForEver(t *testing.T) {
	s := newStory(t)
	s.idle(10)
	s.Pin(5)
	if s.idle(6000); !s.Recent(5) || s.Recent(4) {
		t.Fatal("it should be the oldest in memory")
	}
	if s.idle(15_000); s.Recent(5) || s.Recent(s.Size()-5000) || !s.Recent(s.Size()-4000) {
		t.Fatal("only the usual ones should be left")
	}
}

func TestWhatManyWantOfAnOldEpochIsMadeOnce(t *testing.T) {
	s := newStory(t)
	s.save(fx.Changes([]fx.Edit{fx.Model{}.RandomEdit(func(int) int { return 0 })})...)
	number := s.Size() - 1
	s.idle(5000)
	if replay := fx.Must(s.Replay(number)); s.Recent(number) || replay != fx.Must(s.Replay(number)) {
		t.Fatal("it is not old, or its replay was made twice")
	}
	first, _, err := s.Find(0, 1)
	if second, _, _ := s.Find(0, 1); err != nil || first != second {
		t.Fatalf("it was read twice, or not at all: %v", err)
	}
}

func TestAQuickReadOutlastsACheckpoint(t *testing.T) {
	s := newStory(t)
	s.save(fx.Write("read", 1))
	size := s.Size()
	s.save(fx.Write("other", 2))
	tip, read := s.Tip(), &ledger.Read{Queries: []format.Query{{Path: fx.Path("read")}}}
	read.Epoch = tip.Header.Number
	ask := func(meanwhile func()) []byte {
		desk := ledger.NewProofBuilder()
		defer desk.Release()
		if !s.Unchanged(size, tip, read.Queries, desk) {
			t.Fatal("the read is not a quick one")
		}
		meanwhile()
		return codec.Encode(fx.Must(s.Reply(&ledger.Cursor{Size: size}, ledger.Plan{Quick: []*ledger.Read{read}, Tip: tip, Builder: desk})))
	}
	if want := ask(func() {}); !bytes.Equal(ask(func() { s.idle(5000) }), want) {
		t.Error("the replies differ")
	}
	if s.Recent(size) || s.OldViews() > 0 {
		t.Error("the state is not old, or was rebuilt from the disk")
	}
}
