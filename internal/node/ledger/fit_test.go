package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/verify"
	"forkguard.dev/forkguard/internal/wire"
)

// results orders updates in one entry of the log, and replays what that makes.
func (s *story) results(updates ...[]format.Change) (statuses []format.Status) {
	s.t.Helper()
	var ops []*verify.Op
	for _, changes := range updates {
		ops = append(ops, s.writer.Count(fx.Update(team.Policy, changes...)))
	}
	for s.OrderOps(ops...); s.writer.Size() < s.Size(); {
		reply := s.Answer(s.writer, nil, s.Size(), nil)
		a, err := s.writer.Accept(reply)
		if size := len(codec.Encode(reply)); err != nil || size > wire.MaxFrame {
			s.t.Fatalf("nobody can replay this: %d bytes, %v", size, err)
		}
		for _, save := range a.Saves {
			statuses = append(statuses, save.Result.Status)
		}
	}
	return statuses
}

func TestLargeEntriesDoNotMakeAnEpochTooLargeToReplay(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	s := newStory(t)
	var writes, checks []format.Change
	for i := range 3000 {
		c := fx.Write(fmt.Sprint(i), 1)
		c.Attr.Xattrs, c.Content.Secret = make([]byte, format.MaxXattrs), make([]byte, format.MaxSecret)
		writes, checks = append(writes, c), append(checks, fx.Do(format.Check, fmt.Sprint(i)))
	}
	for _, changes := range [][]format.Change{writes, checks} {
		if got := s.results(slices.Collect(slices.Chunk(changes, 1000))...); !slices.Equal(got, make([]format.Status, 3)) {
			t.Fatalf("in three updates: %v", got)
		}
	}
	if got := s.results(checks[:1], checks, checks[:1]); !slices.Equal(got, []format.Status{format.OK, format.Void, format.Void}) {
		t.Fatalf("in one update: %v", got)
	}
}

// Tags are the writer's choice, so each directory's trie can be 128 deep.
func TestDeepTriesDoNotMakeAnEpochTooLargeToReplay(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a million nodes")
	}
	s := newStory(t)
	var checks []format.Change
	for i := range 600 {
		path := fx.Path(fmt.Sprint(i))
		changes := []format.Change{{Action: format.MakeDir, Path: path}}
		for range 15 {
			changes = append(changes, format.Change{Action: format.MakeDir, Path: append(slices.Clip(path), format.Tag{15: 1})})
			path = append(slices.Clip(path), format.Tag{})
			changes = append(changes, format.Change{Action: format.MakeDir, Path: path})
		}
		s.OrderOps(s.writer.Count(fx.Update(team.Policy, changes...)))
		checks = append(checks, format.Change{Action: format.Check, Path: path})
	}
	head := s.Head(s.Size())
	fx.Must(s.writer.Accept(s.Answer(s.writer, s.Vouched(head.Size, team.Vouch(0, head), team.Vouch(1, head)), 0, nil)))
	if got := s.results(checks[:100], checks); !slices.Equal(got, []format.Status{format.OK, format.Void}) {
		t.Fatal(got)
	}
}

// Nodes decide by a witness's size whether an epoch fits, so it must not depend
// on how each of them happens to hold the tree.
func TestWitnessIsTheSameFromMemoryAndFromDisk(t *testing.T) {
	s := newStory(t)
	var want []string
	for i := range 60 {
		s.save(fx.Write(fmt.Sprint(i), 1), fx.Write(fmt.Sprint("x", i), 1), fx.Move(fmt.Sprint("x", i), fmt.Sprint(i/2)))
		want = append(want, string(codec.Encode(fx.Must(s.Replay(s.Size()-1)))))
		s.checkpoint()
	}
	s.Restart()
	for i := len(want); i > 0; i-- {
		if string(codec.Encode(fx.Must(s.Replay(uint64(i))))) != want[i-1] {
			t.Fatalf("epoch %d has two witnesses", i)
		}
	}
}
