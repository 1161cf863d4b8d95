package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/prune"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

func unpaced() error { return nil }

// An aging is a server that one administrator works on, and that is pruned.
type aging struct {
	*fixture.Server
	t      *testing.T
	team   *fixture.Team
	client *verify.Client
	blocks int
}

func newAging(t *testing.T) *aging {
	team := fixture.NewTeam(0)
	a := &aging{Server: team.Server(), t: t, team: team, client: team.Client(0)}
	t.Cleanup(func() { a.Close() })
	return a
}

func (a *aging) save(s format.Structure, checked uint64) format.Status {
	e := a.Order([]epoch.Entry{{Structure: a.client.SignCounted(s).Structure, Checked: checked}})
	fixture.Must(a.client.Accept(a.Answer(a.client, nil, a.Size(), nil)))
	return e.Counted[0].Result.Status
}

// limit keeps the client ahead of the horizon, for which there are no marks.
func (a *aging) limit(limits epoch.Limits) {
	fixture.Must(a.client.Accept(a.Answer(a.client, nil, a.Size(), nil)))
	a.Limit(limits)
}

func (a *aging) snapshot(id uint32, size uint64) format.Status {
	s := format.Snapshot{ID: id, Size: size}
	if size > 0 {
		s.Name = fmt.Sprint("s", id)
	}
	edits := format.Edits{Snapshots: []format.Snapshot{s}}
	return a.save(format.Structure{Op: format.OpAmend, Amendment: a.team.Amendment(a.client.Policy, 0, edits)}, 0)
}

func (a *aging) write(path string) format.Change {
	a.blocks++
	c := fixture.Write(path, 1)
	c.Content.Levels, c.Content.Root = 1, format.BlockHash(fmt.Append(nil, a.blocks))
	return c
}

func (a *aging) prune() {
	fixture.Must(0, a.Saver.Checkpoint(unpaced))
	fixture.Must(a.Pruner.Prune(unpaced))
}

func (a *aging) live() map[format.Hash]bool {
	live := map[format.Hash]bool{}
	fixture.Must(0, a.Lister.Contents(0, unpaced, func(h format.Hash, _ uint8) error {
		live[h] = true
		return nil
	}))
	return live
}

// files reads all of a state, and returns its files' blocks.
func (a *aging) files(size uint64) map[format.Hash]bool {
	v, err := a.Past.View(size)
	if err != nil {
		a.t.Fatalf("size %d: %v", size, err)
	}
	roots, w := map[format.Hash]bool{}, new(merkle.Walk)
	for dirs := []format.Path{nil}; len(dirs) > 0; dirs = dirs[1:] {
		for _, child := range v.Query(w, &format.Query{Kind: format.List, Path: dirs[0], Limit: format.MaxPage}).Children {
			if entry := child.Decode(new(format.Entry)); entry.Kind == format.Dir {
				dirs = append(dirs, append(append(format.Path{}, dirs[0]...), child.Tag))
			} else {
				roots[entry.Content.Root] = true
			}
		}
	}
	if w.Range(v.Registry, nil, func(*merkle.Node, []byte) bool { return true }); w.Err() != nil {
		a.t.Fatalf("size %d: %v", size, w.Err())
	}
	return roots
}

func (a *aging) randomChange(r *rand.Rand) format.Change {
	path := func() string { return []string{"a", "b", "a/a", "a/b", "b/a", "a/a/a", "b/a/b"}[r.IntN(7)] }
	switch r.IntN(8) {
	case 0, 1:
		return fixture.Do(format.MakeDir, path())
	case 2:
		return fixture.Do(format.RemoveTree, path())
	case 3:
		return fixture.Move(path(), path())
	}
	return a.write(path())
}

// The ledger keeps the epochs that lead to a snapshot from the checkpoint before it.
func TestASnapshotKeepsNoVersionThatWasReplacedJustBeforeIt(t *testing.T) {
	a := newAging(t)
	var roots []format.Hash
	for i := range 3 {
		write := a.write("a")
		roots = append(roots, write.Content.Root)
		a.save(fixture.Update(a.client.Policy, write), 0)
		if i == 0 {
			fixture.Must(0, a.Saver.Checkpoint(unpaced))
		}
	}
	a.snapshot(0, a.Size())
	a.save(fixture.Update(a.client.Policy, a.write("a")), 0)
	fixture.Must(0, a.Saver.Checkpoint(unpaced))
	a.limit(epoch.Limits{Horizon: a.Size()})
	a.prune()
	if live := a.live(); live[roots[0]] || live[roots[1]] || !live[roots[2]] {
		t.Errorf("of three versions, the snapshot has the last, and these stay: %v %v %v", live[roots[0]], live[roots[1]], live[roots[2]])
	}
}

func TestPruningKeepsWhatIsRetained(t *testing.T) {
	skip.Slow(t)
	for seed := range seeded.Seeds(t, 12) {
		if seed > 1 && testing.Short() {
			break
		}
		a, r := newAging(t), rand.New(rand.NewPCG(seed, 0))
		was, heads := map[uint64]map[format.Hash]bool{}, map[uint64]format.Head{}
		for range 300 {
			switch n := r.IntN(30); {
			case n < 4:
				fixture.Must(0, a.Saver.Checkpoint(unpaced))
			case n < 5:
				a.snapshot(uint32(r.IntN(min(len(a.client.Policy.Snapshots)+1, 3))), uint64(r.IntN(2))*(a.History.Horizon()+r.Uint64N(a.Size()-a.History.Horizon()+1)))
			case n < 7:
				a.limit(epoch.Limits{Horizon: a.History.Horizon() + r.Uint64N(a.Size()-a.History.Horizon()+1)})
				a.prune()
				a.Restart() // or the states would still be in memory
				a.checkKept(was, heads)
			default:
				a.save(fixture.Update(a.client.Policy, a.randomChange(r)), 0)
			}
			was[a.Size()], heads[a.Size()] = a.files(a.Size()), a.History.Head(a.Size())
		}
	}
}

func (a *aging) checkKept(was map[uint64]map[format.Hash]bool, heads map[uint64]format.Head) {
	live := a.live()
	for size, want := range was {
		if !a.History.Contains(heads[size]) {
			a.t.Fatalf("the head of size %d is no longer known", size)
		}
		if size < a.History.Horizon() && !a.client.Policy.IsSnapshot(size) {
			if _, err := a.Archive().OldState(size, a.Size(), nil); !errors.Is(err, store.ErrExpired) {
				a.t.Fatalf("size %d is before the horizon, and gave %v", size, err)
			}
			continue
		}
		if !reflect.DeepEqual(a.files(size), want) {
			a.t.Fatalf("size %d has changed", size)
		}
		for h := range want {
			if !live[h] {
				a.t.Fatalf("a block of size %d is not live", size)
			}
		}
	}
}

// A byteCount is a writer.
type byteCount int

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

func TestOnlyTheHistorysHashesGrow(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes thousands of epochs")
	}
	a := newAging(t)
	a.save(fixture.Update(a.client.Policy, a.write("kept")), 0)
	a.snapshot(0, a.Size())
	const epochs = 1200
	var sizes [3]byteCount
	for round := range sizes {
		for i := range epochs {
			name := fmt.Sprint("temporary", round, i/8)
			if i%8 == 7 {
				a.save(fixture.Update(a.client.Policy, fixture.Do(format.Remove, name), a.write("kept")), 0)
			} else {
				a.save(fixture.Update(a.client.Policy, a.write(name)), 0)
			}
			if i%4 == 0 {
				fixture.Must(0, a.Saver.Checkpoint(unpaced))
			}
		}
		a.prune()
		a.limit(epoch.Limits{Horizon: a.Size()})
		a.prune()
		a.prune()
		fixture.Must(0, a.Store.Snapshot(&sizes[round]))
	}
	perEpoch := (sizes[2] - sizes[1]) / epochs
	if t.Logf("%d bytes stay for each epoch", perEpoch); perEpoch > 60 || len(a.live()) > 5 {
		t.Errorf("that is too much, or %d live blocks are", len(a.live()))
	}
	head := a.History.Head(77)
	if a.Restart(); a.History.Head(77) != head || a.Store.Err() != nil {
		t.Errorf("an old head has changed: %v", a.Store.Err())
	}
}

func TestWhatComesTooLateIsVoid(t *testing.T) {
	a := newAging(t)
	for range 5 {
		a.Order(nil)
	}
	a.snapshot(0, 2)
	a.limit(epoch.Limits{Horizon: 4, SweepFence: 5})
	a.limit(epoch.Limits{Horizon: 3, SweepFence: 1})
	a.prune()
	a.Restart()
	update := func(checked uint64) format.Status {
		return a.save(fixture.Update(a.client.Policy, a.write("f")), checked)
	}
	got := []format.Status{update(4), update(5), update(0), a.snapshot(1, 3), a.snapshot(1, 4), a.snapshot(2, 2)}
	if want := []format.Status{format.Void, format.OK, format.OK, format.Void, format.OK, format.OK}; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

// A device that stopped right after a read holds the servers to a head
// whose header they no longer have.
func TestAHeadThatWasOnlyShownOutlivesItsHeader(t *testing.T) {
	team := fixture.NewTeam(0, 1)
	s, away := team.Server(), team.Client(1)
	defer func() { s.Close() }()
	s.Order(nil)
	other, forked := s.Fork(s.Size()), team.Client(1)
	defer other.Close()
	read := func(s *fixture.Server, c *verify.Client, nonce byte) {
		op := &c.ReadSigner([16]byte{nonce}, []format.Query{{}})()[0]
		c.Expect(0, op)
		before := s.Size()
		s.OrderOps(op)
		fixture.Must(c.Accept(s.Answer(c, nil, before, map[uint64]*verify.Op{0: op})))
	}
	read(s, away, 1)
	read(other, forked, 2)
	if away.Newest().Size() <= away.Size() {
		t.Fatal("the receipt is not beyond the accepted head")
	}
	for range 4 {
		s.Order(nil)
	}
	fixture.Must(0, s.Saver.Checkpoint(unpaced))
	s.Limit(epoch.Limits{Horizon: s.Size()})
	fixture.Must(0, s.Saver.Checkpoint(unpaced))
	fixture.Must(s.Pruner.Prune(unpaced))
	s.Restart()
	head := s.History.Head(s.Size())
	jump := s.Vouched(head.Size, team.Vouch(0, head), team.Vouch(1, head))
	if _, err := forked.Accept(s.Answer(forked, jump, head.Size, nil)); err == nil {
		t.Error("a device that was shown another branch went on")
	}
	if _, err := away.Accept(s.Answer(away, jump, head.Size, nil)); err != nil || away.Newest().Head() != head {
		t.Errorf("got %v", err)
	}
}

func TestPruningReadsOnlyDirectoriesThatCanHaveLostALayer(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it runs on one goroutine")
	}
	a, r := newAging(t), rand.New(rand.NewPCG(seeded.Rand(t).Uint64(), 0))
	const stillDirs = 100
	var still []format.Change
	for i := range stillDirs {
		still = append(still, fixture.Do(format.MakeDir, fmt.Sprint("still", i)), a.write(fmt.Sprint("still", i, "/f")))
	}
	a.save(fixture.Update(a.team.Policy, still...), 0)
	model, sizes := fixture.Model{}, []uint64{1, 1}
	var steps [2]int // of the ledger's pruner, and of one that knows nothing
	for round := range 60 {
		for range 10 {
			edits := []fixture.Edit{model.RandomEdit(r.IntN)}
			model, _ = model.Apply(edits, format.NewStamp(0, a.client.NextCounter(), 0), 0)
			a.save(fixture.Update(a.client.Policy, fixture.Changes(edits)...), 0)
		}
		switch round % 20 {
		case 5:
			a.snapshot(0, a.Size())
		case 12:
			a.snapshot(0, 0)
		case 16:
			a.Restart()
		}
		sizes = append(sizes, a.Size())
		a.limit(epoch.Limits{Horizon: sizes[round]})
		fixture.Must(0, a.Saver.Checkpoint(unpaced))
		fixture.Must(a.Pruner.Prune(func() error { steps[0]++; return nil }))
		left := a.StoredRecords(string(store.KeyLayer))
		fixture.Must(prune.NewPruner(a.Store, a.History, a.Past).Prune(func() error { steps[1]++; return nil }))
		if needed := a.StoredRecords(string(store.KeyLayer)); len(needed) != len(left) {
			t.Fatalf("round %d left %d pages, and only %d are needed", round, len(left), len(needed))
		}
	}
	if steps[0] > steps[1]-20*stillDirs {
		t.Errorf("pruning took %d steps, and reading every directory takes %d", steps[0], steps[1])
	}
}
