package ledger_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// longAgo returns a story whose 40 saves have no checkpoint among them, and are on the disk. They have no
// undo log, as after an upgrade, so their states take a replay.
func longAgo(t *testing.T) *story {
	s, r := newStory(t), rand.New(rand.NewPCG(1, 1))
	for range 40 {
		s.save(fx.Changes([]fx.Edit{fx.Model{}.RandomEdit(r.IntN)})...)
	}
	s.Limit(epoch.Limits{Horizon: 20})
	s.idle(1)
	s.DropUndoLogs()
	s.Restart()
	return s
}

func TestStoppedWorkIsNotLostAndAnswersStayRight(t *testing.T) {
	gone := errors.New("gone")
	for name, ask := range map[string]func(archive.Archive) (codec.Value, error){
		"look":    func(a archive.Archive) (codec.Value, error) { return a.OldState(30, 40, nil) },
		"trace":   func(a archive.Archive) (codec.Value, error) { return a.Trace(30, 40, fx.Path("never")) },
		"compare": func(a archive.Archive) (codec.Value, error) { return a.Compare([2]uint64{25, 38}, 40, nil, nil) },
		"horizon": func(a archive.Archive) (codec.Value, error) { return a.HorizonProof(40) },
		"epochs": func(a archive.Archive) (codec.Value, error) {
			epochs, err := a.Epochs(30, 32)
			return (*wire.Epochs)(&epochs), err
		},
	} {
		s, left := longAgo(t), 0
		want := codec.Encode(fx.Must(ask(s.Archive())))
		s.Restart()
		paced := s.Archive()
		paced.Pace = func() error {
			if left--; left < 0 {
				return gone
			}
			return nil
		}
		var got codec.Value
		tries, err := 0, gone
		for ; errors.Is(err, gone) && tries < 20; tries++ {
			left = 15 // too few for any of them
			got, err = ask(paced)
		}
		if err != nil || tries == 1 || !bytes.Equal(codec.Encode(got), want) {
			t.Errorf("%s was never stopped, or never right: %d tries, %v", name, tries, err)
		}
	}
}

func TestSessionsDoNotWaitForTheArchive(t *testing.T) {
	s, stuck := longAgo(t), make(chan struct{}, 4)
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	for range cap(stuck) {
		steps := 0
		a := archive.Archive{Past: s.Ledger.Past, Pace: func() error {
			if steps++; steps == 5 {
				stuck <- struct{}{}
				<-t.Context().Done()
			}
			return t.Context().Err()
		}}
		calls.Go(func() { a.Epochs(30, 31) })
	}
	done := make(chan error, 1)
	go func() {
		for range cap(stuck) {
			<-stuck
		}
		_, err := s.Past.Replays(30, 31)
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(10 * time.Second):
		t.Fatal("a replay waits for the archive")
	}
}

func TestAReplayKeepsItsViewAcrossEmptyEpochs(t *testing.T) {
	s, r := newStory(t), rand.New(rand.NewPCG(1, 1))
	for range 20 {
		s.save(fx.Changes([]fx.Edit{fx.Model{}.RandomEdit(r.IntN)})...)
		s.idle(2)
	}
	s.Restart()
	s.Past.Forget()
	if epochs := fx.Must(s.Archive().Epochs(5, 50)); len(epochs) != 45 || s.OldViews() != 1 {
		t.Errorf("%d epochs took %d states from the disk", len(epochs), s.OldViews())
	}
}
