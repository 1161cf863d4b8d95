package ledger_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/abuse"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/apply"
)

// results orders updates in one entry of the log, and replays what that makes.
func (s *story) results(updates ...[]format.Change) (statuses []format.Status) {
	s.t.Helper()
	var ops []*verify.Op
	for _, changes := range updates {
		ops = append(ops, s.writer.SignCounted(fx.Update(team.Policy, changes...)))
	}
	for s.OrderOps(ops...); s.writer.Size() < s.Size(); {
		reply := s.Answer(s.writer, nil, s.Size(), nil)
		a, err := s.writer.Accept(reply)
		for i := range reply.Epochs {
			if size := len(codec.Encode(&reply.Epochs[i])); size > apply.MaxEpochBytes {
				s.t.Fatalf("an epoch has %d bytes", size)
			}
		}
		if size := len(codec.Encode(reply)); err != nil || size > wire.MaxFrame {
			s.t.Fatalf("nobody can replay this: %d bytes, %v", size, err)
		}
		for _, save := range a.Saves {
			statuses = append(statuses, save.Result.Status)
		}
	}
	return statuses
}

// build makes a shape, and returns the update that is to strike it.
func (s *story) build(shape abuse.Shape) []format.Change {
	s.t.Helper()
	for _, changes := range shape.Setup {
		if got := s.results(changes); !slices.Equal(got, []format.Status{format.OK}) {
			s.t.Fatalf("setting up: %v", got)
		}
	}
	return shape.Strike
}

func allocatedBy(do func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestACostlyUpdateIsRefusedAndCanBeReplayed(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it builds millions of nodes")
	}
	for name, shape := range map[string]func(format.Path) abuse.Shape{
		"deep tries": abuse.DeepTries, "long path": abuse.LongPath, "large entries": abuse.LargeEntries,
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			strike := s.build(shape(nil))
			var got []format.Status
			spent := allocatedBy(func() { got = s.results(strike[:1], strike) })
			t.Logf("the node and the client together allocated %d MB", spent>>20)
			if !slices.Equal(got, []format.Status{format.OK, format.TooLarge}) || spent > 1<<30 {
				t.Fatalf("the results are %v, for %d MB", got, spent>>20)
			}
			if got := s.results([]format.Change{{Action: format.Remove, Path: strike[0].Path}}); got[0] == format.TooLarge {
				t.Fatal("a single change is too large")
			}
		})
	}
}

// Each of these updates is within the limit, and together they would not fit in an epoch.
func TestCostlyUpdatesInOneEntryCanBeReplayed(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	s := newStory(t)
	strike := s.build(abuse.LargeEntries(nil))
	before := s.Size()
	got := s.results(strike[:1000], strike[1000:2000])
	if !slices.Equal(got, []format.Status{format.OK, format.OK}) || s.Size() != before+2 {
		t.Fatalf("the results are %v, in %d epochs", got, s.Size()-before)
	}
}

func TestOneUserHasALimitedPartOfAnEntry(t *testing.T) {
	s := newStory(t)
	shape := abuse.LongPath(nil)
	s.build(abuse.Shape{Setup: shape.Setup[:20]})
	costly := slices.Repeat([]format.Change{{Action: format.SetAttr, Path: shape.Strike[0].Path[:20]}}, 1000)
	other := team.Client(1)
	s.OrderOps(
		s.writer.SignCounted(fx.Update(team.Policy, costly...)),
		s.writer.SignCounted(fx.Update(team.Policy, costly...)),
		other.SignCounted(fx.Update(team.Policy, fx.Write("f", 1))))
	vector := s.History.Tip().State.Vector
	if waiting := s.writer.NextCounter() - 1 - vector.At(s.writer.Device.Slot()); waiting != 1 || vector.At(other.Device.Slot()) != 1 {
		t.Errorf("%d updates were left for later, and the vector is %v", waiting, vector)
	}
	if took := s.History.Tip().Took; took <= 0 {
		t.Errorf("the entry took %v", took)
	}
}

func TestRenamesCannotNestDirectoriesWithoutLimit(t *testing.T) {
	s := newStory(t)
	strike := s.build(abuse.Nesting(nil))
	fits := strike[:4*(format.MaxDepth/2-1)] // which leaves a directory at depth 255
	deepest := append(slices.Repeat(format.Path{{1}, {2}}, format.MaxDepth/2-1), format.Tag{1})
	for _, step := range []struct {
		what    string
		changes []format.Change
		want    format.Status
	}{
		{"2,048 levels", strike, format.TooDeep},
		{"255 levels", fits, format.OK},
		{"257 levels", strike[:4], format.TooDeep},
		{"a file at level 256", []format.Change{{Action: format.WriteFile, Path: append(deepest, format.Tag{})}}, format.OK},
		{"that file at level 257", strike[:2], format.TooDeep},
		{"removing the deepest part", []format.Change{{Action: format.RemoveTree, Path: deepest[:100]}}, format.OK},
		{"what is left, a little deeper", strike[:40], format.OK},
	} {
		if got := s.results(step.changes); got[0] != step.want {
			t.Fatalf("%s: %v", step.what, got[0])
		}
	}
	s.checkpoint()
	s.Restart()
}

// A state that is thought too large to keep is rebuilt from its checkpoint for each epoch.
func TestRefusedUpdatesDoNotMakeCatchingUpQuadratic(t *testing.T) {
	const epochs = 60
	s := newStory(t)
	refused := slices.Repeat([]format.Change{fx.Do(format.Check, "absent")}, format.MaxChanges)
	for range epochs {
		s.results(refused)
	}
	s.checkpoint()
	s.Restart()
	steps := 0
	paced := s.Archive()
	paced.Pace = func() error {
		steps++
		return nil
	}
	for number := uint64(1); number <= epochs; number++ {
		fx.Must(paced.Epochs(number, number+1))
	}
	if steps > 2*epochs {
		t.Errorf("%d epochs took %d steps", epochs, steps)
	}
}

// read has queries answered and verified in as many replies as that takes.
func (s *story) read(reads ...[]format.Query) (results []verify.ReadResult) {
	s.t.Helper()
	ops := map[uint64]*verify.Op{}
	for id, queries := range reads {
		op := &s.writer.ReadSigner([16]byte{byte(id), byte(s.Size())}, queries)()[0]
		op.Late = id%2 == 1
		s.writer.Expect(uint64(id), op)
		ops[uint64(id)] = op
	}
	for s.OrderOps(slices.Collect(maps.Values(ops))...); len(ops) > 0; {
		reply := s.Answer(s.writer, nil, s.Size(), ops)
		a, err := s.writer.Accept(reply)
		if size := len(codec.Encode(reply)); err != nil || size > wire.MaxFrame || len(a.Reads)+len(reply.Epochs) == 0 {
			s.t.Fatalf("nobody can use this answer: %d bytes, %v", size, err)
		}
		for _, r := range a.Reads {
			delete(ops, r.ID)
		}
		results = append(results, a.Reads...)
	}
	return results
}

func TestCostlyReadsAreSpreadOverRepliesOrRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	s := newStory(t)
	var pages []format.Query
	for i, c := range s.build(abuse.LargeEntries(nil)) {
		if i%50 == 0 {
			pages = append(pages, format.Query{Kind: format.List, After: new(c.Path[0].File()), Limit: 50})
		}
	}
	for _, r := range s.read(slices.Collect(slices.Chunk(pages, 1))...) {
		if r.TooLarge || len(r.Answers[0].Children) < 49 {
			t.Fatalf("one page by itself: too large is %v", r.TooLarge)
		}
	}
	if !s.read(pages)[0].TooLarge {
		t.Error("one read took 37 MB of entries")
	}
}

// hostileChanges turns bytes into changes among a few tags that are nearly the same.
func hostileChanges(data []byte) (changes []format.Change) {
	path := func(b byte) (p format.Path) {
		for i := range 1 + b%4 {
			choice := b >> (2 + i) & 7
			p = append(p, format.Tag{0: choice & 4 << 4, 7: choice & 2, 15: choice & 1})
		}
		return p
	}
	for ; len(data) >= 3 && len(changes) < format.MaxChanges; data = data[3:] {
		c := format.Change{Action: format.Action(data[0]&15) % (format.HardLink + 1), Path: path(data[1])}
		if c.Action.HasTo() {
			c.To = path(data[2])
		}
		if c.Action <= format.SetAttr {
			c.Attr.Xattrs = make([]byte, 32*int(data[2]))
			c.Fields = format.AllFields
		}
		if data[0]&16 != 0 {
			c.If = format.IfAbsent
		}
		changes = append(changes, c)
	}
	return changes
}

// The meter is all that keeps an epoch and an answer within a message. So it must
// never count less than they take, and must count the same on a witness.
func FuzzCostBoundsTheWitness(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		data := make([]byte, 600)
		for i := range data {
			data[i] = byte(r.Uint32())
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newStory(t)
		changes := hostileChanges(data)
		for i := range min(len(changes), 300) {
			update := changes[i:min(i+1+i%3/2*3, len(changes))]
			s.checkCost(func(st *state.State, w *merkle.Walk) {
				st.QueryAll(w, []format.Query{{Path: update[0].Path}, {Kind: format.List, Path: update[0].To, Limit: uint16(i % 4)}})
			})
			op := s.writer.SignCounted(fx.Update(team.Policy, update...))
			if size := len(codec.Encode(&format.Counted{Structure: op.Structure})); size > state.StructureSize(&op.Structure) {
				t.Fatalf("a structure of %d bytes counts as %d", size, state.StructureSize(&op.Structure))
			}
			s.checkCost(func(st *state.State, w *merkle.Walk) {
				fx.Must(st.Begin(w, &s.History.Tip().Header, func() format.Head { return s.History.Head(s.Size()) }).Apply(&op.Structure, op.Hash, false))
			})
			s.OrderOps(op)
			s.catchUp(s.writer)
		}
		s.checkpoint()
		s.Restart()
	})
}

// checkCost does some work on the node's state, and again on the witness of that.
func (s *story) checkCost(work func(*state.State, *merkle.Walk)) {
	s.t.Helper()
	v := fx.Must(s.Past.View(s.Size()))
	var node, client merkle.Walk
	node.Record()
	defer node.Release()
	work(v.State, &node)
	witness, parser := v.Witness(&node), merkle.NewParser()
	defer parser.Release()
	shown := *v.State
	shown.Files = fx.Must(parser.Parse(witness.Files, v.Header.Files))
	shown.Registry = fx.Must(parser.Parse(witness.Registry, v.Header.Registry))
	work(&shown, &client)
	if size := len(witness.Files) + len(witness.Registry); size > node.Cost() || client.Cost() != node.Cost() || client.Err() != nil {
		s.t.Fatalf("a witness of %d bytes cost the node %d, and the client %d (%v)", size, node.Cost(), client.Cost(), client.Err())
	}
}

// A witness must not depend on how a node happens to hold the tree.
func TestWitnessIsTheSameFromMemoryAndFromDisk(t *testing.T) {
	s := newStory(t)
	var want []string
	for i := range 60 {
		s.save(fx.Write(fmt.Sprint(i), 1), fx.Write(fmt.Sprint("x", i), 1), fx.Move(fmt.Sprint("x", i), fmt.Sprint(i/2)))
		want = append(want, string(codec.Encode(fx.Must(s.Past.Replay(s.Size()-1)))))
		s.checkpoint()
	}
	s.Restart()
	for i := len(want); i > 0; i-- {
		if string(codec.Encode(fx.Must(s.Past.Replay(uint64(i))))) != want[i-1] {
			t.Fatalf("epoch %d has two witnesses", i)
		}
	}
}

func TestAnEpochKnowsAboutHowLargeItsReplayIs(t *testing.T) {
	large := abuse.LargeEntries(nil)
	large.Setup = large.Setup[:1]
	large.Strike = large.Strike[:500]
	long := abuse.LongPath(nil)
	long.Setup = long.Setup[:20]
	long.Strike = slices.Repeat([]format.Change{{Action: format.SetAttr, Path: long.Strike[0].Path[:20]}}, 30)
	for name, shape := range map[string]abuse.Shape{"large entries": large, "one long path, many times": long} {
		s := newStory(t)
		s.results(s.build(shape))
		replay := fx.Must(s.Past.Replay(s.History.Tip().Header.Number))
		actual := len(replay.Files) + len(replay.Registry) + state.StructureSize(&replay.Counted[0].Structure)
		// A branch with an empty side is counted like any other, and is several times smaller.
		if got := s.History.Tip().Bytes[0]; got < actual*3/4 || got > 6*actual {
			t.Errorf("%s: a replay of %d bytes is put at %d", name, actual, got)
		}
	}
}
